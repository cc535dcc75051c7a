# Under `--collect removed`, a file that `files fetch` asked for was collected

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** a file was deleted while the folders were stopped. `files fetch` said that they would fetch it, and they collected it unread.
- **Cause:** a look counted removed files as read before it heeded the requests.
- **Fix:** the requests come first.
- **Test:** `InboxGoes.ARequestToFetchARemovedFileCountsBeforeItIsCollected`.
- **Cost:** none.
