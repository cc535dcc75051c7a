# Relays that were working off a backlog brought a `422`

- **Found by:** A review of our own limits, which had excused it.
- **How it showed:** On virtual time, a bank's three uplinks shared a very slow machine and delivered a generation every 14 s or more. Between those, the session was `infeasible`.
- **Cause:** A silence was proof after 10 s, however long the last answer had been seen to take. The measured lag was capped at 2 s.
- **Fix:** An answer or a generation that comes over 2 s late shows a backlog that moves. For twice as long as it was late, up to a minute, the silence of a link that still acknowledges datagrams
  proves nothing. A prompt answer across the link ends that.
- **Test:** `FarBehind.ASessionIsNotRefusedWhileItsRelaysBacklogMoves`.
- **Cost:** If relays begin to drop all while they are that far behind, the `503` lasts up to a minute before the `422`.

That allowance [has since gone](../verdict.md), since the next fix covers these relays too. It missed links that carry 0.3% of their rented rate or less, and relays that answer nothing even late. [A later fix](narrow-relays-are-refused-and-named.md) covers those.
We did not stop counting all silences of links that acknowledge, since droppers would then never bring a `422`.
