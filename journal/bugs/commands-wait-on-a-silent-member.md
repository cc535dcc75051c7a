# Commands waited up to 37 s on a silent member

- **Found by:** an independent tester (a model), on the API.
- **Showed:** with the first member paused, `send` took 8 s, `send --all` 16 s and `receive --follow` 37 s.
- **Cause:** `Members::call_in_turn` could not tell a silent member from a long poll, so it allowed 8 s on top of the poll's own wait.
- **Fix:** while a request is still, the client asks that member's `/healthz` twice a second, and turns to the next when that gets no answer.
  If no other answers, the silent one gets a second turn with the old patience, so a slow line fails nothing.
- **Not taken:** 1.5 s for each request, and polls of 2 s. That repeats slow requests such as `fork resolve` at another member, and ends `receive --wait` early.
- **Tests:** `test_a_command_soon_turns_from_a_silent_first_member`, and the last two of `LostAnswersTest`.
- **A regression of the first form,** found by an independent tester (a model): each idle poll of the hot folders made a new TLS connection, which took 2.8 cores for 39 peers.
  The probe's connection is now kept, and a poll of under 1.5 s is probed only when it is overdue (`test_a_short_poll_brings_no_probe`).
- **Cost:** with a list of members, a long poll has a second connection.
