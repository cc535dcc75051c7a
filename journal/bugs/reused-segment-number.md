# Two changes of owner after a quiet day made a shard "damaged" on every member

- **Found by:** Two independent testers (models), on clients' histories and on the upgrade.
- **How it showed:** A shard's last segment expired, the shard changed owner, a smaller batch came, and it changed owner again. Every member said that the segment was cut short, and the shard was never served again, with its batches in it. A lone gateway that had started on a full disk reported the same false damage.
- **Cause:** A start took the next segment's number from the files that were left, which is safe only if the journal is written afresh. A new owner keeps the journal, so a replay expected the new file to be as long as the old one of that number.
- **Fix:** No number that the journal names is used again. A file need only reach the chunks that were held since its number last had none, which also opens the stores that are already in this state.
- **Test:** `Segments.ANumberThatTheJournalNamesIsNotUsedAgain` and `AFileNeedOnlyReachTheChunksOfItsLatestUse`.
- **Cost:** None.
