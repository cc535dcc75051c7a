# At the receiver, `trace` missed a file's name once its bytes had expired

- **Found by:** An independent tester (a model), on the clients and the API.
- **How it showed:** Of three daily `EOD.csv`, the receiver did not show all, while the sender did.
- **Cause:** The search paged through the batches that can still be read, and names are kept for longer.
- **Fix:** It pages through the names.
- **Test:** `test_a_files_name_is_found_after_its_bytes_have_expired` in `tests/api/trace_test.py`.
- **Cost:** None.
