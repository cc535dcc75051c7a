# After the coordinator's clock was set back, `history` hid outages

**Found by** an independent tester (a model), on the history. It said "nothing failed", for as long as the clock had been ahead.

**Cause.** The reader raised each line's time to the latest that it had seen, so all that happened meanwhile fell on one later instant.

**Fix.** When its clock goes back, the coordinator begins the record afresh, as after a gap. The reader lets such a record have its own times, and sorts the whole at the end.
Shifting the earlier lines was rejected: nothing says which of the two clocks was right.

**Left.** What happened while the clock was wrong keeps the wrong time. Files that 0.7.0 wrote are read as before.

**Test.** `tests/cases/history_test.py`.
