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

## What went wrong

- Replacing a lost site was refused if the new members were added first. They cannot catch up until both old ones are removed, and each removal counted them as unable to vote. Removing an absent member now counts those that answer.
- A second holder that took over waited 150 ms for votes, and could then choose its neighbour although the other site worked. It now waits up to 1 s for a live copy there. This was found by reading.
