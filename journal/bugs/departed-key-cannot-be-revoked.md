# The key of a bank that had left could not be revoked

- **Found by:** An independent tester (a model), on the commands that people run.
- **How it showed:** `map sign` refused every row that said so, and the key's receipts stayed valid.
- **Cause:** Any row for such a bank counted as its return, which needs a key that it held.
- **Fix:** A row with no key and no link that lists `revoked_keys` revokes them, and the bank stays out.
- **Test:** `EnrolmentTest.TheKeyOfABankThatHasLeftCanBeRevoked`.
- **Cost:** None.
- **Rejected:** Letting it back in with no key. The next map could then have given its id to anyone.
