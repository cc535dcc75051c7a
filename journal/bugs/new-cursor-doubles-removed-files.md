# A lost cursor doubled files that the importer was removing

- **Found by:** an independent tester (a model), on the hot folders and `send`.
- **Showed:** under `--collect removed`, a fast importer got all 100 files twice.
- **Cause:** a new cursor listed the inbox, but later looked for those files only there and in `done`.
- **Fix:** it hashes them as it lists them. One that goes before it is read has vanished, since its name alone proves nothing.
- **Test:** `CollectorFaults.NoFileComesAgainThatIsRemovedWhileANewCursorCatchesUp`.
- **First try:** it listed them only once the gateway had answered, and collected those that went with their folder, unread. Another independent tester (a model) showed both. `NewCursorWaits.*` tests them.
- **Left:** the list is only in memory, and is not made until the gateway has named its peers.
