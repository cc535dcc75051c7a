# Slow uploads held up other peers

- **Found by:** an independent tester (a model), on 0.2.0.
- **Showed:** 500 of them delayed a batch by 15 s, and took far more than the stated memory.
- **Cause:** an upload kept its turn while its client was silent.
- **Fix:** a turn reads only what has come. It came with the rest of 0.3.0.
- **Test:** `test_stalled_uploads_hold_up_no_other_and_arrive_exact_once_they_go_on` in `tests/api/uploads_test.py`.
