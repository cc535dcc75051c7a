# A plan kept a draining relay that no session needed

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** In 1 of 1,600 random networks, `map compare` said that a session "cannot do without" a draining relay, though `--without` it slowed nobody. So did 62 small networks that were made to be nearly full.
- **Cause:** Rounding a share to whole symbols took the first plan that fitted. It tried the draining relays before it tried an unusual count of symbols, and before it gave up the headroom.
- **Fix:** Both come first now. The count alone mended the tester's network, but left most of the 62. None is left.
- **Test:** `SharedUplinks.ADrainingOneIsNotUsedToKeepHeadroomOrAUsualCountOfSymbols`.
