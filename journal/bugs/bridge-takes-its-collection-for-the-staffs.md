# The JMS bridge took its own collection for the staff's answer

- **Found by:** an independent tester (a model), on the change that made the bridge save its questions. No release had it.
- **Showed:** a broker was backed up with a question open, and restored after `--again` had delivered those payments. The bridge skipped them.
- **Cause:** any collection within an open question counted as the staff's.
- **Fix:** it counts only if no bridge has claimed since, which the gateway's stamp shows.
- **Test:** `test_a_restored_question_is_not_answered_by_the_bridges_own_collection`.
