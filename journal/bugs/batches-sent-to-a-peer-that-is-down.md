# Batches were sent to a peer that was known to be down

- **Found by:** an independent tester (a model), on the dashboard.
- **Showed:** 30 MB were submitted for a receiver that had been dead for 12 s. Status said that they waited, and the relays billed 127 MB.
- **Cause:** a session held batches only while it doubted its cut. The links into a dead peer are not held against the cut, so it filled its whole window. A restarted peer could use none of that.
- **Fix:** `peer_down` holds batches too. Polls go on, and the first answer ends the hold.
- **Test:** `DeadPeer.IsSentNoBatchUntilItReturns`.
- **Cost:** a peer that was only paused gets them a round trip after it resumes, and no longer finds them waiting in its links.
