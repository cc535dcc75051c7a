# A `PUT` with no length was an empty batch

- **Found by:** an independent tester (a model), as a lead.
- **Showed:** `curl -X PUT URL`, with the file forgotten, got a receipt for no bytes and used up the id.
- **Cause:** HTTP reads such a request as having an empty body.
- **Fix:** it gets `400`. An empty batch states `Content-Length: 0`.
- **Test:** `test_a_put_that_states_no_length_is_no_empty_batch` in `tests/api/sending_test.py`.
- **Cost:** a program that sent empty batches in this way must add the header.
