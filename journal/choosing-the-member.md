# Which member serves a peer

## Straight to the owner

With three members, two uploads of three reached a member that had to pass them on.

| Option | Verdict |
|---|---|
| A `307` to the owner | Members do not know each other's API addresses, and a client would send its token to a URL that it was never given |
| Each member lists the peers that it owns | It shows a limited token the other peers' names |
| **Each answer names the owner's number, and each member tells its own** | Chosen. A client uses only its own list of URLs |

A client that lists its own site first used to be spared the loss of the other. So a request to the owner waits for nothing there, and is given up after 1.5 s of silence, or more for a large upload. Long polls stay with the usual member.
The gain in processor time was not measured by itself.

## Owners by load

Shards were shared out by their declared rates alone, so two that were busier than declared could stay on one member.

Giving the placement measured weights would also move copies, and its greedy order changes with every small change of a weight. So the declared rates still say who has the copies, and the load only picks the owner among those.
The measure is how far each shard's log has moved, which the heartbeats already had. One member decides, since members that measured for themselves would disagree and hand a shard to and fro.
It looks once a minute, so a run of 30 s never meets it. It is tested on virtual time, and was not measured on a hub. One peer's sessions still cannot use more than one member.

## When a member may refuse for the whole bank

A `422` says that the bank lacks routes, but only a shard's owner tests any, and only its own. So an owner that lacks relays answers `503` while another member may do better.
At first "may" meant what that member's last heartbeat said, if it was heard just then. Each of these gave a `422` for a bank that could carry the batch.

| The other member | Why it was overlooked |
|---|---|
| Has just started | It had yet to dial its relays |
| Reaches more, and stalls for 0.4 s | It was taken for dead |
| Reaches more, and its links are silent for 0.8 s | Its heartbeat then showed no more relays than the owner's |
| Reaches as many but others, and stalls, loses its links for a moment, or is slow | Only a higher count was remembered, and a member that goes last was no candidate |

The first fix compared counts, and closed the first two rows. There is now one rule, on sets. The owner waits while a member that has not been tried had, within 10 s, as many relays, and one that every tried member lacks.
Ten seconds are what a silence needs anywhere else before it justifies a `422`. The last two rows were reproduced on virtual time, and not on real processes.

| To forgive a silence | Verdict |
|---|---|
| Remember each member's highest count for 10 s | It misses equal counts |
| Forgive every silence for 10 s | When a relay really fails, the `422` is late, and each further failure turns a standing `422` into `503` |
| Forgive only one that began over 3 s after the owner's own | Chosen, and the only one built. A relay that fails for all reaches them within that time, which the trials of dead ends already assume |

- **The cost.** An untried member that stays slow is never given the shard, so the answer stays `503`, as it did already for a slow one that reaches more.

## A member with fewer relays

Such a member went last for every shard, so it was never tried. Three relays of one carrier then beat two of different carriers, and the session got a false `422`. We had thought that this needed a new order of owners for each shard, but the dead ends already gave one.

| Which member with fewer relays is tried | Verdict |
|---|---|
| Any that has a relay which the dead ends lack | Not built. A member with one relay would stop the shard's sound sessions for seconds, in every round |
| The owner works it out from the map, for each other member | Not built. A member of 0.7.0 would hand the shard straight back, again and again |
| **Each works it out for itself, and offers those shards in its heartbeat** | Built. An earlier release makes no offer, and so is treated as before. The search runs only while a member with more relays lacks one of this member's, and once for each map and set of relays |

The map only picks whom to try. It cannot show a relay that has failed further on, so the trial still decides. An offer is remembered for 10 s, as a silence is.

The first run still refused. A tried member's silences were forgiven for 10 s like an untried one's, so it seemed to have failed with every relay, and left nobody to try. It now counts with the relays that it has.

On real processes, one run each: two members reached three relays of one carrier, and the third reached two relays of two carriers. Routing rules dropped the other links.
With 0.7.0 the answer was `422` from 11.5 s until the run ended at 35 s. Now the third member owned the shard and gave receipts after 4.6 s, with no `422`.

- **The cost.** Such a member now joins the rounds in which a shard that nobody can carry tries again.
- **The limit.** A shard has one owner. If two of its sessions each need another member's relays, one of them is refused.
