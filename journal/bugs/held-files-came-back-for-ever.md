# Held files that were deleted at once came back for ever

- **Found by:** An independent tester (a model), on [the fix for held files](rm-rf-collects-held-files.md), which caused it. No release has it.
- **How it showed:** The cursor's folder was removed once. A job that emptied `held/` five times a second then got the same three files every 6 s, and none was collected.
- **Cause:** The sign that the lock or cursor had been lost ended only at a look that missed no held file, and there was none.
- **Fix:** Holding the files again spends the sign. It is not set if the whole folder has gone, since the `rm -r` has then ended.
- **Test:** `InboxGoes.AndAJobThatEmptiesTheHeldFolderAtOnceGetsNoFileForEver`.
- **Cost:** None.
