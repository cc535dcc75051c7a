# A long poll held up `group create`

- **Found by:** an independent tester (a model), reading the API.
- **Cause:** the change waits for requests that began before it, since they have no router to repeat them. It gives up after ten minutes, and a poll may wait for an hour.
- **Fix:** a lone gateway routes each `GET` that may wait for over a minute.
- **Test:** `test_a_long_poll_from_before_does_not_hold_it_up`.
- **Cost:** a few more calls for such a poll. An upload from before is still waited for.
