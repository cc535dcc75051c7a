# A lookup by `?id=` denied a batch whose id has a space

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** `curl -G --data-urlencode` and Python's `urlencode` got an empty page for a delivered batch.
- **Cause:** they write a space as `+`, and queries were only percent-decoded.
- **Fix:** in a query, `+` is a space. Paths and headers are as before.
- **Test:** `test_a_lookup_reads_a_plus_in_its_query_as_a_space` in `tests/api/sending_test.py`.
- **Cost:** a real `+` in a query must be `%2B`.
