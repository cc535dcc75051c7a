# A replaced machine handed over collected files again

**Found by** an independent tester (a model), on client histories under faults.

**How it showed.** The gateway and the hot folders started together, empty or from a backup. Up to 37 of 60 collected
files came again.

**Cause.** A new cursor took `collected_through` from a gateway that had not yet heard from the sender. In 0.3.0 a
refill carries only names for what is collected, but a backup's own batches still came again, and the collector could
stick at `410`.

**Fix.** The sender's position now tells the receiver its own last mark. `GET /v1/inbox/PEER/collected` answers only
once the receiver has that mark again, and a new cursor starts there. Waiting for "caught up" was not enough: a backup
with every batch is caught up before the mark comes, and a full inbox may never be. Hot folders ask once after each
start too, and pass whatever is collected, since the bank has removed those files before.

**Test.** `tests/custody/collection_test.cc`, `tests/api/collecting_test.py`: `test_a_replaced_machine_...`, and
`tests/bank/collector_faults_test.cc`: `ANewCursorWaits...` and `RestoredHotFolders...`.

**Cost.** If the gateway has restarted and the sender is away, a new cursor, or hot folders that have restarted too,
fetch nothing from that peer until it is back. The API still serves the batches. One more field in the position.
