# Two very slow disks of three stopped shards

- **Found by:** an independent tester (a model), on groups.
- **Showed:** with syncs of 0.8 s on two members, the third's shard gave no `202` for over 40 s. With all three as slow, the longest gap was 5.8 s.

| Cause | Fix | Test |
|---|---|---|
| A copy's queue of disk jobs could only grow. A shipment joins the last job if that has not begun, but the end of any job made the copy forget which that was. An owner that waits sends an empty shipment every 100 ms, so each job that ended let in a new one, and each commit added another | The copy asks its queue whether the last job has begun | `Stalls.NoneForLongIfBothOtherMembersDisksAreVerySlow` |
| The owner gave up a second holder that stalled for 3 s, for a follower that only looked well because it makes no syncs | It keeps the one that it has while every follower's pledges are very slow too | `Stalls.ASlowSecondHolderIsKeptIfTheFollowersDiskIsAsSlow` |

We had blamed the second for the first test, whose trace has no change of term at all.

## The slow members' own shards

These are real processes, with one client for each of three shards, for 45 to 70 s.

| Each sync on two members takes | Longest waits for a `202` before, s | After, s |
|---|---|---|
| 0.8 s | 3.2, 3.2, 4.0 | Not run |
| 1.4 s | 5.6 for all in one run. In two, 38, and no answer for two | 7, 35 and 42 in one run. With the first fix alone, 5.6 for all in two |
| 2.1 s | No answer for any | The sound member's shard 10.5 and 11.3, in two runs. The others 31 or no answer |
| 2.7 s | 58, and no answer for two | The sound member's shard 8.1, in two runs. The others 34 or more |

With the first fix alone, the sound member's shard gave no answer at 2.1 or 2.7 s.
The logs of the bad runs before show a third cause. A job of several syncs takes over 5 s, so each slow member counts as hung now and then, and hands its shards on through claims that take many syncs.

It still happened with the redo log. On 0.7.0, in one run of 70 s each, the longest waits of the three shards were:

| Each sync on two members takes | The sound member's shard, s | The others, s |
|---|---|---|
| 0.8 s | 3.2 | 3.2, 4.8 |
| 1.4 s | 5.6 | 31, 37 |
| 2.1 s | 8.4 | 33, 49 |
| 2.7 s | 10.8 | 62, and no answer |

### The fix

- A disk counts as hung only if a job takes ten times as long as its last vote did, within 5 to 60 s. A disk that was quick until it hung is found as soon as before.
- A second holder is allowed as long for a job before a follower replaces it, unless its own votes are far slower than that follower's. Three votes' time was too little for the job that begins a journal.
- With syncs of over 2.5 s, the very first vote outlasts the 5 s. So a member that seems to hang stands aside only for members whose own votes are not about as slow.

On real processes, with their stores in memory, syncs of 2.7 s and batches of 100 kB, the slow members' shards gave one `202` in 70 s before. Afterwards the longest waits were 13.2, 13.5 and 10.8 s, and no shard moved. That is one run each. At 1.4 s neither build stopped there, and both waited up to 7 s.

**Cost.** A slow disk that then hangs is named as hung up to 55 s later, though it goes last as slow meanwhile.

**Test.** `Stalls.NoneForLongInTheShardsOfTwoMembersWhoseSyncsAreVerySlow`, whose virtual disks delay each sync. It used to offer 25 entries a second, which no fix could pass: the simulator's store syncs once for each waiting entry when it begins a journal, so one job took a minute. A real store syncs each file once.
It now has one client for each shard, as the runs above do, bounds every wait, and allows no change of term.
