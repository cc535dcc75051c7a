# A lost cursor doubled files that the importer was removing

- **Found by:** an independent tester (a model), on the hot folders and `send`.
- **Showed:** under `--collect removed`, a fast importer got all 100 files twice.
- **Cause:** a new cursor listed the inbox, but later looked for those files only there and in `done`.
- **Fix:** it hashes them as it lists them. One that goes before it is read has vanished, since its name alone proves nothing.
- **Test:** `CollectorFaults.NoFileComesAgainThatIsRemovedWhileANewCursorCatchesUp`.
- **First try:** it listed them only once the gateway had answered, and collected those that went with their folder, unread. Another independent tester (a model) showed both. `NewCursorWaits.*` tests them.
- **Second try:** the list was only in memory, and was not made until the gateway had named its peers, or while the cursor was damaged. It is now a file, which the folders write as they start.
  Tests: `AFileThatIsRemovedDoesNotComeAgainAfterARestart`, `AFileThatIsRemovedWhileTheCursorIsDamagedDoesNotComeAgain` and `test_no_file_comes_again_that_is_imported_while_the_cursor_is_lost_and_the_gateway_down`.
- **Cost:** each inbox is listed once more at a start. Nothing is written unless its cursor is behind.
