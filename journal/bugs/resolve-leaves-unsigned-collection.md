# After a fork was resolved, a session reported two copies and had one

- **Found by:** An independent tester (a model), on recovery.
- **How it showed:** The sender had a collection past the agreed number, and the receiver had less. After resolving, one wipe of the receiver forked the session again, and lost those batches.
- **Cause:** Cutting the chain back dropped the receiver's signature of that collection, but kept the batches as collected. So they were neither vouched for nor fetched back.
- **Fix:** In that case the sender takes the receiver's history whole, as it does when they agree nowhere.
- **Test:** `OldDisk.AResolvedSenderCountsAsCollectedOnlyWhatItsPeerStillSignsFor`.
- **Cost:** The sender's vault then has the agreed batches' receipts twice.
