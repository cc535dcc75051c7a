# A backlog was sent while new batches got `503 checking_routes`

- **Found by:** the simulator's `restraint`, in about one seed of 10,000.
- **Cause:** a peer that is unheard, with failing tests on the way to it, turned new batches away. The hold on sending had its own list of reasons, without that one.
- **Fix:** it holds the backlog too.
- **Test:** `UnheardPeer.IsSentNothingWhileNewBatchesAreTurnedAway`.
- **Cost:** none seen in 780 seeds. Polls go on, and the first answer ends the hold.

A tester had also seen 127 MB billed for a receiver that had been dead for 12 s. That was the sending in `peer_down`, which is fixed.
On virtual time, 30 MB that are offered 4 or 12 s after the death now cost 74 kB of polls and traces in 30 s. Within the 3 s that a check is good for, one window leaves.
