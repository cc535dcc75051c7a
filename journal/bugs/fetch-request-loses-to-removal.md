# Under `--collect removed`, a file that `files fetch` asked for is collected

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** a file was deleted while the folders were stopped. `files fetch` said that they would fetch it, and they collected it unread.
- **Cause:** a look counted removed files as read before it heeded the requests.
- **Tried, and undone:** heeding the requests first. The command does not know the rule, so it takes every file that was imported since the last look for vanished. The next tester ran `files fetch --all`, and such a file came twice, which is worse.
- **Untried:** noting the rule beside the cursor, so that the command can refuse.
- **Test:** `InboxGoes.ARequestToFetchARemovedFileCountsBeforeItIsCollected` is expected to fail.
- **Cost:** none.
