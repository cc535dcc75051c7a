# The history of takeovers failed now and then with `never_stale`

- **Found by:** that test, in one run of two on a loaded machine.
- **Showed:** three members that had been cut off, and named as stopped, were healed within 50 ms. One gave a stale "nothing newer" 13 ms before it heard of the takeover.
- **Cause:** the test. It brought back a majority that had not heard, whose answers the promise has always excluded.
- **Fix:** the witness returns once the lost site has heard. The judge has no new excuse.
- **Cost:** all three return at once only if one of them has restarted, and so must hear the survivors first. `LostSites.ComeBackWholeAfterTwoTakeoversOnStarvedMachines` heals such a majority in virtual time.

## Again, from members that had not yet noticed their cut

- **Showed:** `never_stale` named a member that had been cut off and called stopped, in one run of seed 7719.
- **Cause:** the test again. Both holders were in the site that it cut off, so they passed rule 2, and served until they missed their majority: for 0.3 to 0.6 s, and longer when short of processor time.
  The test took over without making sure that they had stopped, which is the first step that `docs/banks/sites.md` gives. The survivors usually serve after 1.1 to 3.1 s.
- **Fix:** the takeover waits until each of those members turns its clients away. The judge is unchanged.
- **Check:** with both members frozen for 5 s just after the cut, the old test gave 13 violations in four takeovers, and the new one none in three.
