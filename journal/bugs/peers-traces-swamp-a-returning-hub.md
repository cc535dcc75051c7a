# A hub that is short of a processor is slow to return (open)

- **Found by:** `bench/gateway/many_peers.py`, where 1,000 peers had receipts again after 7 to 11 s. The hub's loop was 98% busy before the kill.
- **Which promise:** none gives a time for a lone gateway's return. Sessions take their turns within 2 s, and on virtual time, with no cost for work, all 2,000 are back in 2.5 s. But overload must not keep itself up, and here it does.
- **Cause, on virtual time:** once the hub is a second behind, its peers' traces time out. They still hear it, late, so each closes its links into the hub, and tests them five times a second.
  299 peers so send 4,500 traces a second, which wait in line with the handshakes. We did not confirm this on real processes.

| The hub's share of a core, while it receives 1 MB a second | Of 598 sessions, back after 3 s | After 12 s |
|---|---|---|
| 5% | 598 | 598 |
| 3% | 338 | 493 |
| 2% | 186 | 298, and 374 after 40 s |

- **Tried:** testing a silent link into a bank that still acknowledges only every 2 s. That left 1,000 to 3,000 traces a second, and after 20 s only 529 and 374 sessions were back. It would also slow a repair, so it was not kept.
- **Not tried:** no rounds for a session with no batch, no traces with repeated polls to a peer that answers late, or a hub that drops stale traces.
- **Test:** `Hub.ThatIsShortOfAProcessorReturnsAsFastAsItCanShakeHands`, expected to fail.
