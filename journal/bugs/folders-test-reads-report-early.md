# `api_folders` read a report too early

- **Found by:** A run of the tests on a busy machine.
- **How it showed:** `folders_failed_files` was 0 where the test expected 1.
- **Cause:** The test waited for a report that named the waiting file, and that one can be from before the duplicate fails.
- **Fix:** It waits for the count itself, and only then reads the reason. The product is unchanged.
- **Test:** `test_half_a_file_waits_a_duplicate_fails_and_both_are_in_sight`.
- **Cost:** None.
