# An `rm -rf` of all the hot folders collects the files that were just being held (open)

- **Found by:** An independent tester (a model), on the hot folders' latest fixes.
- **How it showed:** With 3,000 unread files and a large `sent/`, `rm -rf ROOT` failed in `held/`, and 695 to 1,536 files were collected unread. 0.3.1 does it too.
- **Cause:** `rm` removes the inbox, and the collector starts to fill `held/`. `rm` then deletes what is there so far, and fails on the next. A held file that goes counts as removed by the bank.
- **Fix:** None was tried, for lack of time. The tester's idea is to count no deletion in `held/` that overlaps a refill, and to fetch those files again.
- **Test:** `InboxGoes.AndSoAlmostDoesTheFolderOfHeldFilesWhileItIsFilled`, which is expected to fail.
- **Cost:** None.
