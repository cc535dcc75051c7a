# A peer's old backup put files in `failed` that were then delivered

- **Found by:** an independent tester (a model), on the operator's tools.
- **Showed:** the session was `forked` for some seconds and went on by itself. The pending files were in `failed` by then, with no receipts, and the peer had them.
- **Cause:** a session that only [awaits a collection](old-backup-sticks-hot-folders.md) looked like a fork that the operator must resolve.
- **Fix:** the fork says `ends_by_itself`. The hot folders then wait, and `fork list` does not advise resolving it.
- **Test:** `test_the_senders_files_wait_meanwhile_and_are_filed_as_sent` in `tests/api/collecting_test.py`.
- **Cost:** a field in the API.
