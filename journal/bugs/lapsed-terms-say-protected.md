# A gateway whose plans every relay refused said `protected`, and accepted batches

- **Found by:** an independent tester (a model), on the transport.
- **Showed:** a sender lost only the coordinator, and missed two maps, of which the first changed its session's rate. Nothing was delivered from then on, yet batches got `202` and status showed no problem.
- **Cause:** relays take a replaced entry for one version. Probes and polls need none, so every test passed. The gateway had the newer root, and never looked for its own entries in it.
- **Fix:** it does. Such a session is `degraded`, says why, holds its batches, and answers new ones with `503 catching_up`.
- **Test:** `test_cannot_get_batches_accepted_on_terms_that_relays_no_longer_take`.
- **Cost:** it also stops if all its relays have only the root too, and would still take the old entry. It learns of the root about 4 s after its neighbours have the map.

## Behind a repeat

- **Found by:** an independent tester (a model), on the manual.
- **Showed:** a request for many batches that began with a repeat got `202` for the new one behind it.
- **Cause:** only the first batch was checked, and a repeat is excused.
- **Fix:** the checks go on to the first new one.
- **Test:** `test_a_repeat_takes_no_new_batch_into_a_session_that_has_lapsed`. It also showed that the OpenAPI file lacked the cause `catching_up`.
- **Cost:** one check for each leading repeat.
