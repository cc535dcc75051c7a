# One damaged volume of old receipts stopped the whole gateway

- **Found by:** an independent tester (a model), on the store, as a lead.
- **Showed:** an export of receipts, or a wiped peer's question for names, latched `507` for every session. A restart helped only until the next such read, so that peer never recovered.
- **Cause:** volumes were read as received batches are, whose loss fails the store.
- **Fix:** only the page of that volume is refused, and the gateway logs `store_damaged`. A peer learns the names of the later volumes. A member's store still fails, so that a sound copy takes over.
- **Test:** `Vault.ADamagedVolumeCostsOnlyItsOwnReceiptsAndNames`.
- **Cost:** none. A wiped sender cannot learn the names in that volume or before it, so it [stops as forked](damaged-vault-doubles-repeats.md).
