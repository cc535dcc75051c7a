# After a blip, a member never again answered a large upload

- **Found by:** An independent tester (a model), on the API.
- **How it showed:** The members lost each other for 1.5 s during 16 large uploads. The group mended, but uploads of over 16 KiB got no answer from then on.
- **Cause:** Only the callback of a read ended an upload, and an answer drops that callback. The router answered these requests itself, so each kept its turn at the turnstile and its room in the spool.
  The exchange that waits for the owner's confirmation heard neither of that answer nor of a client that had gone.
- **Fix:** An exchange tells any number of observers of its answer, even those that come after it. An upload ends on that, whoever answers, and so does the inner exchange.
- **Test:** `test_an_upload_that_is_turned_away_in_a_blip_gives_back_its_room` in `tests/api/members_test.py`, and `tests/gateway/uploads_test.cc`.
- **Cost:** A few small allocations for each upload.
