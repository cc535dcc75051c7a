# One bad byte sent every later file to `failed/`, and they were then delivered

- **Found by:** An independent tester (a model), on the fixes to recovery and the hot folders.
- **How it showed:** A pending batch was damaged. It and those behind it were filed as in doubt. Sending it again delivered them all, and no receipt was filed.
- **Cause:** The hot folders took every fork for one that only `fork resolve` ends.
- **Fix:** Such a fork says `ends_if_sent_again`, and the files wait. If it is resolved instead, those that were dropped are filed as that.
- **Test:** `SendingFaults.FilesWaitWhileSendingOneAgainWouldEndAFork`, and `DiskFailure.AFlippedBitInTheSpoolIsNeverSent` for the gateway's word.
- **Other forks:** see [files-pass-one-in-doubt.md](files-pass-one-in-doubt.md).
- **Cost:** None. The folders have the bytes and could mend the fork by themselves, which was not built.
