# Sessions on standby are slowed, and unequally, where all would fit (open)

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Two sessions of 90 Mbit/s on standby share four uplinks of 100. Two uplinks each would carry both, but they get 90 and 80. With three uplinks they get 75 and 62, where 75 each fits.
- **Cause:** Read from the code, and not proved: the LP mixes plans with different standby routes. `whole_shares` must then fit one plan into what the others' mixes leave.
- **Fix:** None was tried. It needs a rounding that moves several sessions together, which could change every congested plan.
- **Test:** `SharedUplinks.SessionsOnStandbyAreNotSlowedWhereBothFit`, which is expected to fail.
