# A removed holder's word let an empty disk revive an old term

- **Found by:** an independent tester (a model), on [vows](restart-while-a-site-is-lost.md). No release had it.
- **Showed:** a holder and the witness were cut off, and the holder was removed but ran on. The other holder went on with the site that had been lost, later lost its disk, and met the first two again. The three followed the old term a second time, which undid a collection and lost a `202`.
- **Cause:** the other holder's removal freed a holder from its vow, and no surety heard of that. The model had no removals, so it could not show this.
- **Wrong guess:** that it was enough to store the vow, and let only a takeover free it. Another tester (a model) showed the same loss through 0.4.0, which skipped the vow, and stale answers after a takeover.
- **Fix:** the rule of vows was undone. A member that starts waits for every other again.
- **Cost:** [the stall](restart-while-a-site-is-lost.md) that the rule was meant to end is back.
- **Test:** `LostSite.AMemberThatHasGoneOnWithItWaitsForItOnAnOldDisk` checks the wait, though with no removal.
