# Commands wait up to 37 s on a silent member (open)

- **Found by:** an independent tester (a model), on the API.
- **Cause:** `Members::call_in_turn` allows 8 s on top of a poll's own wait.
- **Tried:** 1.5 s for each member before the 8 s, and polls of 2 s. On reading, that repeats slow requests such as `fork resolve` at another member, and ends `receive --wait` early with `catching_up`. It was not run. A probe of the member beside the request would do neither.
- **Test:** `test_a_command_soon_turns_from_a_silent_first_member`, expected to fail.
