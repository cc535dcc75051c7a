# While etcd hung, a planned move left a shard with no owner

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** With etcd paused, a map that changed a rate, or a member's clean restart, gave `503 no_owner` until etcd returned.
- **Cause:** A claim gave up after 1.5 s, just as its call to etcd did. The next claim was no longer planned, and so needed etcd. The test's register failed after 0.5 s, and hid it.
- **Fix:** A claim waits for its call to end. Every claim that follows a term which its owner chose to end is planned.
- **Test:** `PlannedMove.EndsThoughTheRegisterHangsAtAnyMomentOfIt`.
- **Cost:** None. Such a move still waits for etcd's time-out, and receipts were up to 3.8 s apart on a busy machine.
