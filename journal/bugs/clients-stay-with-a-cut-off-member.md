# Commands took their list of peers from a member that was cut off

- **Found by:** an independent tester (a model), on the commands in groups.
- **Showed:** the hot folders ignored new banks, and `receive --all` denied a batch in a new channel. `send --all` waited and failed though every peer had the file, which was a regression.
- **Cause:** that member answers `200` with `complete: false`, and any `200` kept a client with it.
- **Fix:** `Client::list_peers` asks the other members too. While no list is complete, `receive --all` polls every channel.
- **Tests:** `test_a_member_that_may_lack_peers_is_passed_over`, and the one after it.
- **A regression of the first form,** found by an independent tester (a model): with no complete list, a paused member held `send --to` for 10 s. It now gets one short turn (`test_a_silent_member_is_not_waited_for_twice_for_a_better_list`).
- **A regression of the second,** found by `install_groups`: the empty result with which a call began counted as an answer. Once every member had failed within a minute, as in a rolling restart, none was asked, and the hot folders crashed (`test_members_that_have_all_just_failed_are_asked_again`).
