# The tests of wrong clocks hung under the sanitizers

- **Found by:** The full test run.
- **How it showed:** A gateway that was started under libfaketime never answered, and even `--version` hung.
- **Cause:** ASan's allocator reads the clock while it holds a lock. That first call starts libfaketime, whose `dlsym` allocates,
  and waits for the same lock if the two sizes fall in one class. It all happens before `main`.
- **Fix:** The test turns off ASan's timed release of memory, so the allocator reads no clock. Nothing that it checks has changed.
- **Test:** The same two, in `tests/api/trace_test.py`.
- **Cost:** None.
- **What failed, and what is left:** Semaphores that killed processes leave under reused ids were the other suspect, and are
  harmless.
