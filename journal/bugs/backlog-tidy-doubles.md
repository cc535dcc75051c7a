# A large backlog that was moved away came again when the empty inbox was tidied

- **Found by:** An independent tester (a model), on the bank's tools.
- **How it showed:** Of 24,000 files that were moved out within a second or so, about 9,000 were handed over again.
- **Cause:** The watch on the inbox read its events only once a second, and the kernel's queue holds 16,384.
- **Fix:** A thread reads them as they come, as for the outbox, and an overflow is logged.
- **Test:** `TakingWatch.SeesMoreFilesTakenThanTheKernelQueuesThoughNobodyCallsIt`.
- **Cost:** One more thread.
- **What failed, and what is left:** A process that is paused meanwhile still misses them, like one that is stopped, and they are then
  [held](tidy-doubles-read-files.md).
