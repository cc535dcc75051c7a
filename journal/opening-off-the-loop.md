# A shard opens off the loop

## The problem

A member read a shard's store on its loop. With 12 million names that outlasted the others' patience of 400 ms, so each new owner was deposed as it opened. After a pause of 0.7 s, no receipt came in the 31 and 46 s that were watched.

## Options

| Option | Verdict |
|---|---|
| More patience for a member that is opening | Its other shards would still stand still, and a true failure would be noticed late. Not built |
| Store the index of ids | A new format, to save under half a second. Not built |
| **Read the store in a disk job of the tenure** | Chosen. The tenure already holds back a job's end until both holders have its writes, and drops it if the shard closes |

## Figures

All are from stores in memory, on four cores of a busy machine.

| | |
|---|---|
| Reading 32 million names whose bytes have expired, five times | 0.42 to 0.54 s. Closing them takes 8 to 14 ms, and stays on the loop |
| 12 million names, and a pause of 0.7 s: the wait for a receipt | 1.3 s, and none over 0.3 s for another shard. In a run beside compilers it was 5.3 s, with a move back to the first owner |
| Checking a copy with 1.5 million batches of one byte, three times in turn | 11.6 to 11.9 s with a read for each batch, and 2.3 to 2.6 s with neighbours read together |

A failover with 32 million names was not run.

## A second pause

A second pause, of the new owner 17 s after the first, stopped that shard for over a minute. Virtual time showed the same on 30 seeds of 30, and the wait was one check of the store.
The first owner's copy is still being mended. So the third member claims with no copy that can go on from its log, and a whole one is taken only once its own has been checked. Its claim deposed the paused owner, though that was back within a second.

| Option | Verdict |
|---|---|
| Let the returning owner carry on after the claim | It changes the rules of a claim, and their model. Not built |
| Wait for any owner whose shard has only two copies | A small shard that waits its turn to be mended would lose its failover of 2 s. Not built |
| **Wait for a quarter of the time that this shard's mending has taken** | Chosen. It only decides when to try. The next owner would take at least as long, so a dead owner costs a quarter more, and a killed one nothing |

An owner that is really lost then still costs the whole check. Rule 11 needs that.

## Slow openings in tests

The group's tests on virtual time open a store within the call, as they did. Slow openings have two tests of their own, and half of the simulator's seeds.
With an opening of 1 ms in all 284, two fail. Which two changes with the timing.

| Test | Cause |
|---|---|
| `WithoutAFollower.NoDiskNeedsRoomForTwoCopiesAfterAPowerCut` | The holders' files differ at the instant when the shard is served, on one seed of twelve. The owner has just removed a spent file, which nothing waits for, and the copies are equal 0.7 s later. That is no bug |
| `LostSites.ComeBackWholeAfterTwoTakeoversOnStarvedMachines` | Its second takeover is refused as needless. That is true: on the four such seeds that were followed, the survivors went on confirming on every busy shard |
| `Ailing.MembersWhoseDisksAreOverHalfFullComeBackFromARestart` | Not found. Shards waited for a second copy on a member whose disk was full. Since members commit through the redo log, 30 seeds of 30 pass |
