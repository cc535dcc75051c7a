# Relays that were working off a backlog brought a `422`

- **Found by:** A review of our own limits, which had excused it.
- **How it showed:** On virtual time, a bank's three uplinks shared a very slow machine and delivered a generation every 14 s or more. Between those, the session was `infeasible`.
- **Cause:** A silence was proof after 10 s, however long the last answer had been seen to take. The measured lag was capped at 2 s.
- **Fix:** An answer or a generation that comes over 2 s late shows a backlog that moves. For twice as long as it was late, up to a minute, the silence of a link that still acknowledges datagrams
  proves nothing. A prompt answer across the link ends that.
- **Test:** `FarBehind.NorIsASessionRefusedWhileTheirBacklogMoves`.
- **Cost:** If relays begin to drop all while they are that far behind, the `503` lasts up to a minute before the `422`.

## What is still open

We tried 32 mixes of slow processors and narrow links, half of them on the real link's core. Of the 19 that gave a wrong `422` or name, 17 still do, some for less long.

| Case | Why the fix misses it |
|---|---|
| Links carry 0.3% of their rented rate or less | Over the one that we traced, no test was answered for 35 s, not even late. The sender saw what droppers would show |
| Relays are too starved to acknowledge datagrams | Their neighbours report them, as they would a paused or dead one |

Not tried: a hop could say that its trace is still in its own send queue, and that the queue moves. That needs a new field in a hop's report, and lets a liar put off its name.
We did not stop counting all silences of links that acknowledge, since droppers would then never bring a `422`.
