# A starved member did not see that it ran late

- **Found by:** `history_sites` and `history_takeovers`, which both ran out of time in one run of CI under the sanitizers. Neither record has a loss or a wrong answer.
- **How it showed:** For five minutes both banks' groups changed owners every 5 to 10 s, and hardly served. etcd took up to 1.5 s for a read and logged no slow sync, so the labs lacked processor time. Such a lab uses 1.8 cores.
- **Cause:** A member takes the time between two reviews for its loop's lateness, and waits that much longer for the others. But it reviewed all 24 shards after each heartbeat that it read.
  So a long turn was cut into short gaps. On one core, ticks came up to 412 ms apart while the member's slack stayed at zero, and it took members for dead whose heartbeats it had yet to read. The reviews were also 23% of its processor time.
- **Fix:** One review serves all the heartbeats of a turn. On one core that is about 40 in 5 s, where it was 240. A tick also no longer builds a whole report to find which sites are lost, which took 5%.
- **Test:** `Starved.AMemberThatSpendsALongTurnOnOneConnectionTakesNoOtherMemberForDead`.
- **Measured:** Each sanitized lab was held to one core, which other work shared. Before, both tests failed as they waited for the group to be whole at the start, in three runs of three.
  After, `history_takeovers` passed in 687 s. `history_sites` failed once after its storm, and was once stopped after 19 minutes, still making progress. With 8 s of slack for all, as a bound, no store closed, but two runs had not ended after 455 s.
- **Wrong guess:** That the lab's own session, and so the kernel's autogroup, gave it too small a share beside clang-tidy. Nothing showed that.
- **What is left:** This is margin, and no cure. A member that stands still for a second or two, while the others are only a little late, is still replaced. So CI [no longer starves such labs](../ci-load.md#tests-on-real-time-wait-for-the-compilers).
