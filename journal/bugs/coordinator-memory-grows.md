# The coordinator's memory grew for hours

- **Found by:** The project's own [soak](../soak.md#hours-of-030).
- **How it showed:** Resident memory grew by 8% in an hour, against a limit of 5%, while the heap in use hardly rose.
- **Cause:** Each ledger page that came while another was being written took a thread of its own, only to wait for the store's lock.
  Every new peak added a thread, up to 16, and glibc keeps an arena with free memory for each.
- **Fix:** Pages are written in turn, by one thread.
- **Test:** `CoordinatorTest.PagesThatComeTogetherShareOneThread`.
- **Rerun:** An hour of `wan` at `4f96c0a` passed, with the coordinator 1.2% smaller at its end.
- **Cost:** None. The lock had them take turns already.
- **What failed:** One arena for the whole process made planning `close` take 50 s in place of 2.7 s, in one run of each.
