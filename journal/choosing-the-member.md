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
