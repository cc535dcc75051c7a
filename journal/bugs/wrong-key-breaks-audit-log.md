# One start with a wrong key broke the audit log for good

- **Found by:** An independent tester (a model), on the fixes for maps and certificates.
- **How it showed:** Back on its right key, the gateway began again at line 1, and `audit verify` failed from then on.
- **Cause:** It signed lines and heads with whatever key it had, and the next start took those for a stranger's.
- **Fix:** While the map does not know the key, lines go to `audit.log.unsigned`, and the heads and marks stay.
- **Test:** `test_a_key_that_is_not_enrolled_signs_nothing`.
- **Cost:** Requests' lines of that time stay unsigned, also if the key is enrolled later.
