# The history of takeovers failed now and then with `never_stale`

- **Found by:** that test, in one run of two on a loaded machine.
- **Showed:** three members that had been cut off, and named as stopped, were healed within 50 ms. One gave a stale "nothing newer" 13 ms before it heard of the takeover.
- **Cause:** the test. It brought back a majority that had not heard, whose answers the promise has always excluded.
- **Fix:** the witness returns once the lost site has heard. The judge has no new excuse.
- **Cost:** all three return at once only if one of them has restarted, and so must hear the survivors first. `LostSites.ComeBackWholeAfterTwoTakeoversOnStarvedMachines` heals such a majority in virtual time.
