# Sessions on standby are slowed, and unequally, where all would fit

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Two sessions of 90 Mbit/s on standby share four uplinks of 100. Two uplinks each would carry both, but they get 90 and 80. With three uplinks they get 75 and 62, where 75 each fits.
- **Cause:** The LP mixes plans with different standby routes. `whole_shares` must then fit one plan into what the others' mixes leave.
- **Fix:** If rounding has slowed a session on standby, each rival in turn plans again off one contested link, and the move stands if both then keep their rates. No other session's
  plans change. With three uplinks nothing moves: 75 each fits only as a mix, since the standby route must be a plan's cheapest stripe.
- **Test:** `SharedUplinks.SessionsOnStandbyAreNotSlowedWhereBothFit`.
- **Still open:** `StandbySessions.OnThreeUplinksGetAllThatFits`. If both plans use the cheap uplink, both standby routes are on it, and the rates add up to 100. If one leaves it, that one puts its whole rate y on both others, and its rival gets at most 2(100 - y).
  So 75 and 62 is as much as that rule allows, and equal rates would be 67. For 75 each, advice would have to name the standby route, which older gateways would not follow. That has not been built.
