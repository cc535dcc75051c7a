# `group create` refused look-ups and polls

- **Found by:** an independent tester (a model), on the API.
- **Showed:** Look-ups, receipts, traces, forks and polls got `503 catching_up` for a moment.
- **Cause:** The router held back requests by a list of two paths, and a gathered poll passed a refusal on at once.
- **Fix:** Each route states its subject, from which both that wait and the reach of a limited token follow. The poll waits as long.
- **Test:** `test_no_question_is_refused_while_a_group_is_founded`.
