# The coordinator of a big map went on computing after SIGTERM

**Found by** an independent tester (a model), on large maps. With 6,000 relays and 200 banks, it ran on for over a minute.

**Cause.** The count of each session's slack runs on another thread and had no way to end early. The exit waits for that thread. The planning for `may-stop` had the same fault.

**Fix.** Both look at a stop token before each session, and their owners set it as they are destroyed. It costs nothing.

**Test.** `test_the_coordinator_of_a_big_map_stops_soon_after_sigterm`.
