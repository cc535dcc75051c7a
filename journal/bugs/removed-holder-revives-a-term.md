# A removed holder's word let an empty disk revive an old term

- **Found by:** an independent tester (a model), on [vows](restart-while-a-site-is-lost.md). No release had it.
- **Showed:** a holder and the witness were cut off, and the holder was removed but ran on. The other holder went on with the site that had been lost, later lost its disk, and met the first two again. The three followed the old term a second time, which undid a collection and lost a `202`.
- **Cause:** the other holder's removal freed a holder from its vow, and no surety heard of that. The model has no removals, so it could not show this. A holder that restarted and found the other removed had the same way out.
- **Fix:** only a takeover frees it. The vow is on its disk before anyone may rely on it, and binds its later processes.
- **Cost:** one more write of the pledges when a site is lost. A holder cannot go back to 0.4.0 until the site is back.
- **Found again:** another tester (a model) showed the same loss through 0.4.0, which skipped the vow. It now refuses such a disk (`LostSite.NoEarlierReleaseOpensAHoldersDiskUntilTheSiteIsBack`).
- **Test:** `LostSite.TheRemovalOfItsSuretiesFreesNoHolderEvenAfterARestart`. It replaces one that expected the removal to free it.
