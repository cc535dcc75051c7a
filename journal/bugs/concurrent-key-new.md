# Two `key new` at once lost a key that was printed

- **Found by:** An independent tester (a model), on the bank's tools.
- **How it showed:** Both commands exited with 0, and in 106 of 120 pairs the file had only one of the keys.
- **Cause:** The file was read, changed and replaced with no lock. `key forget` did the same.
- **Fix:** Both commands hold a lock on the file's real folder. The file itself cannot be locked, since it may not exist and each
  change replaces it.
- **Test:** `tests/operations/keys_test.py`.
- **Cost:** None.
