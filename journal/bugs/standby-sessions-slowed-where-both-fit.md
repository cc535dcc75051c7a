# Sessions on standby are slowed, and unequally, where all would fit

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Two sessions of 90 Mbit/s on standby share four uplinks of 100. Two uplinks each would carry both, but they get 90 and 80. With three uplinks they get 75 and 62, where 75 each fits.
- **Cause:** The LP mixes plans with different standby routes. `whole_shares` must then fit one plan into what the others' mixes leave.
- **Fix:** If rounding has slowed a session on standby, each rival in turn plans again off one contested link, and the move stands if both then keep their rates. No other session's
  plans change. With three uplinks nothing moves: 75 each fits only as a mix, since the standby route must be a plan's cheapest stripe.
- **Test:** `SharedUplinks.SessionsOnStandbyAreNotSlowedWhereBothFit`.
