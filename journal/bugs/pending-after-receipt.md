# A batch was pending after its receipt

**Found by** `history_lab` in CI, seed 1 (`never_stale`). An independent tester (a model), on client histories, then showed it at will on 0.2.0,
and found a second effect: a backup taken just after the last receipt held those batches as pending, and restored into a false fork.

**Causes.** The failed run's record was not kept, so we read the code for every way to that answer, and found three.

1. A receipt was given from memory, and its signed head waited up to a second for the next commit. The sender restarts, the receiver's disk is lost, and nobody has the head.
2. A sender on an old disk counted as caught up as soon as its stream began. If that disk had stood still with pending batches, it held back the
   receiver's head for one sync, and answered `202` meanwhile. This needs only the sender's rollback, which the judge never excused, so it fits the failed run as well as the first.
3. The same old disk counted as caught up when its map lacked the key that had signed the head.

**Fix.** A receipt shows, in an answer, a list or the status, only once its head is synced. A sender has caught up only once it has synced the receiver's head.
The stored note "no receipt was given past the last head", which worked round the first cause for full inboxes, is gone with its field in `Position`.

The promise and the judge excused "pending" after any loss of the receiver's disk, and at any time out of the map. Both now excuse only an old disk whose
session left the map before it caught up. The judge also passed every `unknown_peer` in `never_stale`.

**Test.** `tests/custody/lasting_receipt_test.cc`: all six failed before. `Room.AFullInboxNeverDeniesABatchWhoseReceiptTheSenderForgot` asserted that a restart
forgets a receipt. It now asserts the opposite, under a new name, with the same last check.

**Cost.** One more commit at the sender before each receipt: a sync, and up to 15 ms on a busy store. In a group that commit is replicated.
A sender whose disk has failed or is out of space gives no new receipts.
