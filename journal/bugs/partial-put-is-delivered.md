# A resumed or encoded upload got a receipt for other bytes

- **Found by:** an independent tester (a model), on 0.2.0.
- **Showed:** `curl -C` delivered a tail. A wrong digest, and a second `After`, were ignored.
- **Cause:** unknown headers were ignored.
- **Fix:** each header that changes the meaning is honoured or refused. It came with the rest of 0.3.0.
- **Test:** `test_what_would_change_the_meaning_is_refused_and_leaves_the_id_free` in `tests/api/uploads_test.py`.
