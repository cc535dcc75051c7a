# The upgrade guessed which of the keys that 0.2.0 had withdrawn were stolen

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** A receipt under a key that was revoked by replacement was plain "Valid", and one under a key that was rotated
  in good order was "revoked".
- **Cause:** Format 1 lists former keys with no reason, and the guess passed into every later map.
- **Fix:** The first `map sign` after format 1 refuses until each former key of each bank is in `retired_keys` or `revoked_keys`.
- **Test:** `EnrolmentTest.TheFirstMapAfterFormat1SaysWhatBecameOfEachBanksOldKey`.
- **Cost:** One more step in the upgrade, for a mesh whose banks have changed keys.
- **What failed, and what is left:** Until that map is signed, and for a bank that had already left, such receipts verify as they
  did under 0.2.0.
