# One peer's unusable folder stopped every later peer

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** with a file in the place of `outbox/PEER`, no later peer sent or received, and status said only that the folders may have stopped.
- **Cause:** the loop that starts each peer's jobs ended at the first fault, before the report.
- **Fix:** the fault is noted for that job, shown in status, and tried again.
- **Test:** `test_a_file_in_the_place_of_an_outbox_stops_nothing_else_and_is_in_sight` in `tests/api/folders_test.py`.
- **Cost:** none.
