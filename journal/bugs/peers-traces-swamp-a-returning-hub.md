# A hub that is short of a processor is slow to return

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

## The fix

Counting the hub's frames by kind showed two causes. It called its peers at a fixed pace, and so was a second behind after two. And any such lag kept itself up, since each idle peer then sent it about 20 traces and polls a second.

1. **Calls wait for room.** A tick makes room for the next few calls, so a late loop makes fewer. A real loop is seldom late, since each link gets only a share of its turn. So only one call goes in a tick while two links have had unread frames for 50 ms.
2. **Idle sessions ask at leisure.** On a map of 50 banks or more, one that finds its peer silent, though acknowledging, asks again only after 10 ms for each bank. All of a hub's idle peers then add up to about the same load, however many they are.

| 598 sessions, on virtual time. One run each | Before | With 1 | With both |
|---|---|---|---|
| A restart on 2% of a core: all are back after | Over 40 s | 5 s | |
| The same after 1 s down, with 20 busy peers | 358 after 14 s | 408 after 12 s, and 9.5 s behind | 12 s |
| No restart, but 2 s behind as its peers check their routes | | 12 s behind, 13 s later | Caught up in 4 s |
| A restart on 1% of a core | | 178 after 14 s | 268 after 30 s, and 15 s behind |

- **What is left:** at 1% the hub still never catches up. These peers started together, so their idle checks come in one burst, and those in a handshake repeat it at the usual pace. Busy peers are not slowed at all.
- **On real processes** nothing changed at `many_peers.py --peers 200 --batches-per-second 1500`, where the hub has time to spare. All sessions had receipts after 2.8 s in two runs, against 2.7 and 2.8 for 0.5.0.
- **Tried:** all turns in 1 s, not 2. That took those runs from 2.9 and 3.0 s to 2.6 and 2.7. But the virtual hub on 2% then had only 509 sessions back after 8 s, so it was not kept.
- **Not measured:** a real hub that is short of a processor, or that has 1,000 peers. In `many_peers.py` every peer is busy and the hub has no time to spare, so expect more from workers there than from this.
- **Tests:** `Hub.ThatIsShortOfAProcessorReturnsAsFastAsItCanShakeHands` and `Hub.ThatFallsBehindIsNotKeptThereByItsIdlePeers`.
