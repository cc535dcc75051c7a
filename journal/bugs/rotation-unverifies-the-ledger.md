# The manual's rotation of the operator's key made the ledger unverified

- **Found by:** An independent tester (a model), on earlier testers' leads.
- **How it showed:** `bill` called every earlier page unverified, "since their map was not kept", though the coordinator served that map.
- **Cause:** The manual said to remove the old key everywhere. Nothing but that key vouches for the earlier maps.
- **Fix:** The manual keeps the old key where `bill` reads it, and the note names this cause. `bill` was right not to trust the maps.
- **Test:** None is new. `BillTest.TakesPricesAndCarriersFromThePagesOwnMap` has a map with an unlisted signer.
- **Cost:** None.
