# Resolving rewound a sound sender to its peer's old backup

- **Found by:** An independent tester (a model), on recovery.
- **How it showed:** A receiver came back from a backup older than the sender's names. `fork list` advised resolving, which gave numbers a second meaning and delivered read batches again.
- **Cause:** That session only waits for the receiving bank to collect. But it was listed and resolved as any fork is, with the receiver's chain as the truth.
- **Fix:** While it waits, no batch is in doubt and resolving gets `409`.
- **Test:** `OldDisk.ASoundSenderCannotBeResolvedBackToItsPeersOldBackup`.
- **Cost:** Only the receiving bank can end that wait.
