# Nodes stayed cut off from the coordinator after its certificate was renewed

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** certificates were read only at the start.
- **Fix:** they are read again with no restart. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `test_a_certificate_is_renewed_with_no_restart` in `tests/api/access_test.py`, and `tests/install/upkeep_test.py`,
  which changes the authority too.
