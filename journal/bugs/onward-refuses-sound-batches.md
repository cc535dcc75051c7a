# `/onward` refused sound batches before a damaged one

- **Found by:** an independent tester (a model), on the API.
- **Showed:** `507` for five batches that single reads gave.
- **Cause:** The batches are read as one payload, which fails as a whole.
- **Fix:** If that read fails before the answer has begun, the first batch is read alone. A store that is known to have failed joins none.
- **Test:** `test_a_damaged_batch_does_not_hide_the_sound_ones_before_it`.
