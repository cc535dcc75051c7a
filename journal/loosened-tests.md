# What became of the loosened tests

An independent reader (a model) compared each test, judge or promise that was loosened before 76091a7 with its form at b525bf1f.
**Every verdict rests on reading alone.** Nothing was built or run, and no fault was planted. Figures are from the journal and the manual.

A change is (a) taken back, (b) still there, with a known issue and a test that is expected to fail, (c) fair, or (d) still hiding what no known issue lists.

## Those that hid a real failure

| Commit | What was loosened | Verdict now |
|---|---|---|
| 4467a5f | Two promises excluded a damaged copy | **(a) Taken back** in cc5e8fbe. `Takeover.KeepsTheRecordsOfAnOnlyCopyThatHasRotted` guards it. The tester's own judge was not read |
| 01b9fc7, fd4d5b2 | `blame` and the promise count an honest relay that is 1.5 s behind among the z | **(b) Listed,** with `Overload.RefusesNoBatchWhileHonestRelaysAreFarBehind`, which passes whether or not the bug shows. The promise has since lost its "or 1.5 s behind" |
| 8ed369d | `422` comes later or never, and starved relays' gaps end at 10 s | **(b) Listed,** with `PausedSender.RefusesForItsOwnRelays...`, two tests of `FalseBacklog`, and `HonestRelays.NorIfTheyGetNothingDoneForTenSeconds` |
| 8ed369d | The history excuses `503 checking_routes` near any fault of a gateway or member | **(d) Still hides.** `tests/history/judge.py:230` excuses it for the whole fault, even a follower's, and the promise only as a gateway returns. `docs/contributors/failures.md` describes such a `503` while a peer is silent. No failing run was seen. Add `and fault.end <= put.end`, and fix or list what fails. A change of owner may need 2 s of its own |
| 5dda082 | Tests went with the hot folders' old rules, and one was inverted | **(c) Fair.** Each opt-in rule states its risk, and a file that may have been sent is rightly held. `PowerLoss` now tests the syncs. Nothing records that the two planted races under `--collect removed` are caught |
| 7b9cd3b | A planted bug also clears its briefing | **(c) Fair.** It must still fail `never_lost`. The real fork takes two lost disks, which the promise excludes |
| 4c1fd24 | For 1 s, damage after a power loss passed for a torn write | **(a) Taken back.** Each commit syncs both journal files again. The old test keeps its wait, but `Commits.NoFlippedBitAfterAPowerLossDropsOneThatWasConfirmed` guards that second |
| b152d18 | The overload series ran without `blame`, `stall` and `throughput` | **(a) Taken back** for `blame`. **(b) Listed** for the others, with `Overload.StallsNoSessionWithinZ` and `CarriesMostOfWhatTheMeshCould`, which passes whether or not its bug shows |
| 3ca9372, 95f2c9f | A queue may hold 66 MiB a session, and narrow links widen after a minute | **(b) Listed,** with `SlowestRoute.LosesNoSymbolsThoughTheSessionCannotAvoidIt`. The bound is the documented room. The series still does not show that a queue drains while its link stays narrow |
| 4a0b7e4, 106ed94 | `random_maps.py` allows 23 s for a `422` after starving | **(b) Listed,** with `ThreeRoutes.AreRefusedInTimeAfterALag` |
| 1966530 | An empty poll did not speak for a session that had left the map | **(a) Taken back:** it gets `503` until the bank is in `batches.settled_peers`. **(b) Listed** for an older disk, with `test_a_disk_from_before_a_whole_session...` |

## Those that might have hidden one

| Commit | What was loosened | Verdict now |
|---|---|---|
| 25d163e, 54748cb, 706b793 | Three excuses for a thin generation | **(c) Fair.** Each needs a real kill or attack where the symbols waited, and counts it among the z. Load alone excuses nothing, and planted losses were caught. A small hostile map still has under half of its generations judged |
| 25d163e | Promise 5 is judged only after 7 s with no change of faults | **(c) Fair:** the promise's 5 s, and 2 s to measure. The hub's 1.26 is listed, with `SteadyBill.IsNearTheOptimumForSparseSmallBatches` |
| c02c34c | The bound of 3% on resends went | **(c) Fair.** It was the hedges' budget, and no promise. `Resend.KeepsTheBillThoughABurstStarvesEveryRelay` bounds the cost, and `Overload.ResendsNothingWithinZ` is listed |
| 1eeeb50 | A congested gateway's test drains before each reading | **(c) Fair,** since the old form passed too. The bill of 1.16 is a known issue, but has no test. This one still uses only 400 ms of jitter, and should try 410 and 600 too |
| d08c4db | Simulators run at the lowest priority | **(c) Fair.** No assertion changed, and `mesh_overload` starves a mesh on purpose. The bystanders' bills that passed their test's 1.05 came from resends under overload, which are listed |
| 9fc612a, 8df3ba2 | Histories allow 60 s for receipts to resume | **(d) Still hides** a slow failover on a busy machine, which has taken 42 s (`tests/history/CMakeLists.txt:10`, 13, 18 and 20). `Stalls` demands 2 s on virtual time, and other causes are listed. List this one with a test, and run one group's history alone without `--resume-seconds 60` |
| 448861b | No test for an owner on 0.3.3 that ignored `?channel=` | **(a) Taken back:** `Tunnels.PassNoRequestForANamedChannelToAMemberThatKnowsNone`, with a mock owner |
