# Sites and a witness

## The problem

Both holders of a batch could be in one data centre. Two empty disks of five also stopped a group for good, since a starting member refused to count on the rest.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Where a member's site is kept | In the list of members, which has versions, is checked before a change and is on every disk | A setting: an absent member's site would be unknown just when it matters, and nothing could refuse a bad edit |
| What is confirmed | Still two holders, now in two sites | A majority of all copies: a new rule for every step of the protocol, and a witness has no copy |
| How many copies in two sites | Four | Three. With the follower beside the owner, losing the second holder costs a whole copy before both sites confirm again. With it in the other site, losing that site does |
| Moving a shard inside a site | Through the second holder, in two handovers | Making the neighbour second holder for a moment, which confirms in one site |
| A site that is tardy | Waited for until it is taken for dead, 400 to 800 ms | Leaving it after half of that, as for one member. A busy machine would then confirm in one site now and then, and nobody would know |
| An earlier release | Refused at the change, not heard afterwards, and its reader refuses the file `group` | The map's wire version. That is the operator's, and the members are the bank's |

## The models

Sites change no safety rule. They change the budget: all the disks of one site may now be lost together, unless another site counts as lost. Rule 5 had to give, from one empty disk to any minority.
The searches in `searches.txt` take up to 15 s each. These larger ones were run once, and hold:

| Search | States |
|---|---|
| `group members=5 sites=2 witness terms=2 losses=2` | 83 million |
| The same with `peer batches=2 instant` | 9 million |
| `group members=5 sites=2 witness terms=3 losses=0 no-bad_etcd` | 8 million |
| `group members=4 terms=3 losses=2 at_once=2 no-old_disks instant` | 70 million |
| `roster terms=2 losses=2`, and with `first=4` | 52 and 67 million |

Five members with three free terms and two lost disks did not fit in 8 GB. That mattered: with two terms, removing rule 13 gave no wrong answer, since it takes one term to confirm in one site and another to serve without it.
So the bound `moved` starts after a second term. With it, `no-across` loses a `202` in 23 steps, and `no-until_across` in 24.

The same bound settled the trade-off in [briefings.md](briefings.md). With a peer that puts any stale owner right, two lost disks of three fork the session in 22 steps, and do not without briefings (3.6 million states). Within the budget there is no fork, in a group of three or with sites.

`takeover.cc` has the rules for a minority that takes over. A first guess, to fence with a higher term, fails in 6 steps: the site that was only cut off has the witness, and goes on taking terms. It needs an era above the term, which each *peer* must keep on disk (`no-fence_on_disk`).
[takeovers.md](takeovers.md) has how it was built.

## Figures

Two sites of two members and a witness, 10 ms apart, with 0.1% loss on the links. One bank loses a site in each way in turn. The times are the longest wait for a receipt in any of its sessions.

| | Kill | Pause | Cut |
|---|---|---|---|
| `close` at 600 Mbit/s, its busiest bank, on 32 cores. Its 200 gateways took 9.7 of them, so the full rate was not tried | 0.76 s | 1.36 s | 1.03 s |
| `small` at 150 Mbit/s, on four cores | 0.36 s | 0.93 s | 0.65 s |
| The same, starved of processors by another load from its 16th second on. Sessions with no fault stalled for 39 s too, and it failed | 0.35 s | 41 s | Never |

In the history checker, with the limit of 2 s on, the longest of all was 1.55 s.

Later, with clients that go straight to the owner, `close` for 30 s on 32 cores that other work shared. The 200 gateways took 13 cores at 1.5 Gbit/s.

| Rate | Kill | Pause | Cut | Verdict |
|---|---|---|---|---|
| 1.5 Gbit/s, seed 11 | 1.22 s | 3.41 s | 1.67 s | Passed. The pause came 7 s after the other site's restart, when that still lacked one shard |
| 1.5 Gbit/s, seed 13 | 0.89 s | 1.97 s | 1.53 s | Passed. The slowest sessions were into the bank, with generations in flight to a paused member |
| 2.5 Gbit/s, seed 12 | 24 s | 46 s | 35 s | Failed. The nodes got 22 cores, and banks with no fault stalled for 37 s too |

Seed 11 showed that an owner made both of a returning site's copies of one shard before any of the next. It now makes one of each first, so the site holds every shard after half of the copying. The runs above are from before that.

## Starved members

The run that never resumed was reproduced with 150 busy loops on its four cores. Threads then wait for seconds, and every limit was fixed: 0.8 s for a death, 1.5 s for a phase of a claim, 1 s for etcd.
Banks with no fault deposed their own owners, and each change cost claims, opened stores and mendings. A member now measures how late its own loop keeps running, and waits that much longer.
It uses only its own lateness, so punctual members still replace a starved one at once.

| `small`, starved | Build | Cores that its gateways got | Batches with receipts | p99 | Longest after the cut | Stores closed |
|---|---|---|---|---|---|---|
| 10 Mbit/s, side by side, 200 loops | Before | 0.45 | 196 of 196 | 57 s | 55 s | 15 at the banks with no fault |
| | After | 0.34 | 190 of 196 | 43 s | 37 s | 7 |
| 150 Mbit/s, at different times, 150 loops | Before | 0.57 | 658 of 2,009 | 84 s | Never | 48 at all banks |
| | After, with a slack that faded in 10 s | 0.41 | 526 of 2,009 | 93 s | Never | 32 |

So it removes one cause, and is no cure. All four runs failed, and at 150 Mbit/s the mesh lacks the processor time for its load. The stalls are uneven: a member that was punctual stops for seconds, is rightly replaced,
and gets its shards back after 2 s of calm. A calm that grows with each relapse is the next thing to try.

My first version took a member's start for a pause, so one real pause soon after gave it 20 s of slack. `TwoSites.ConfirmNothingInOneSiteWhileAMemberOfTheOtherWorks` caught that.
The slack in those runs also faded slowly, since stalls come in bursts. An independent tester (a model) paused a second holder twice, and cut the owner off 4 s later: receipts took 10.7 s, where the promise is 2.
It now ends after 1.5 s of punctual turns. The starved runs were not repeated with that.

## What went wrong

- Replacing a lost site was refused if the new members were added first. They cannot catch up until both old ones are removed, and each removal counted them as unable to vote. Removing an absent member now counts those that answer.
- A second holder that took over waited 150 ms for votes, and could then choose its neighbour although the other site worked. It now waits up to 1 s for a live copy there. This was found by reading.
