# A site that had only very slow disks stopped the group

**Found by** the history checker, with `--mixed` and seed 4613. An independent tester (a model) then showed that the first fix was not enough.

**Seen.** One member's syncs took 770 ms, and the other member of its site was cut off. No shard had an owner for the 120 s that the run waited. With every sync of a site at 1 s, a shard stopped for 36 s, and in two later runs for 23 s and 57 s.

| Cause | Fix |
|---|---|
| A second holder that applies nothing for 3 s is given up. The next claim chose it again, since it was in another site | It comes last while it is slow. It may still replace one that hangs |
| A disk was compared with the slowest of all the others, so two that turned slow together hid each other, and kept their shards | A very slow one is compared with those of the other sites |
| The owner then tried the other slow member, and gave that up too | One whose pledges take over 1.5 s to write is not tried. One that is quicker is given the time that its stamp needs |
| That failure closed the store, and the slow holder claimed it. Its claim took ten syncs, behind those of 23 other shards, and the quick holder waited for it | A far slower holder leaves the claim to the other |
| A shard went through a slow holder to even the load, or swapped one slow second holder for another | Neither is done |

**Tests.** `Stalls.NoneForLongIfEveryDiskOfASiteTurnsSlowAtOnce`, `NoneForGoodIfASiteIsLeftWithOneVerySlowDisk`, `NoneForGoodIfAllTheDisksOfASiteAreVerySlow` and `NoneForGoodIfOneSiteWasVerySlowAndTheOtherThenHasADiskThatHangs`.
On real processes with syncs of 1 s, the longest wait for a `202` is now 2.3 s if the owner's site is slow, and 5.3 to 7.3 s if the other is. The next ones take 0.1 s.

**Rejected.** Taking any slow site for lost. With syncs of 0.5 s each `202` takes 3.5 s, but both sites have the batch, as is promised.

**Cost.** A site that is too slow has followers only, until a disk there is quick again.

**A regression on the way.** At first any slow site handed its shards on. An independent tester (a model) showed that with syncs of 0.4 to 0.6 s this stopped them for 9.5 s, and gained nothing (`Stalls.NothingMovesIfASiteIsSlowButCanStillConfirm`).
