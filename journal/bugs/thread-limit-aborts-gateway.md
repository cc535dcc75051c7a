# A limit on threads aborted a gateway

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** a thread that could not start was fatal.
- **Fix:** the loop does short work itself, and long work waits. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `ShortOfThreads.TheLoopDoesShortWorkItselfAndLongWorkWaits`.
