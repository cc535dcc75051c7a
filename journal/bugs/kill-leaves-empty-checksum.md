# A kill stranded a file behind the folders' own empty checksum

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** under `--require-ready`, an empty `NAME.sha256` appeared in the outbox. The file waited for good, and later ones passed it.
- **Cause:** the folders were killed between making their checksum and writing it. The next run moved it to the outbox.
- **Fix:** a checksum goes back only under the rule that needs one, where the bank wrote it. Writing it by a rename would not do: a whole one in the outbox would hold back the file if it were then written again.
- **Test:** `SendingFaults.TheFoldersOwnChecksumHoldsBackNoFileAfterAKillWhileItWasWritten`.
- **Cost:** None.
