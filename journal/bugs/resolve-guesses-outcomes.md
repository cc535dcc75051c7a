# `fork resolve` guessed which batches would be stopped

- **Found by:** an independent tester (a model), on [the fix before](resolve-says-it-resends-a-stopped-batch.md).
- **Showed:** on a machine whose clock was 90 s fast, it printed "stopped" for a payment that was then delivered. It printed "resending" for one that was `After` a withdrawn batch.
- **Cause:** it judged by its own clock, and knew nothing of `After`.
- **Fix:** from the first batch that is withdrawn or has an expiry, it prints the outcome that the gateway has. It waits up to 10 s for those, and calls the rest "undecided".
- **Cost:** that wait, and a fourth word for scripts.
- **Test:** `test_a_resolution_does_not_say_that_it_resends_a_stopped_payment`, which now has a follower too.
