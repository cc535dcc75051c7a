# An upgraded receiver forgot names before it had their receipts

- **Found by:** A lead from an independent tester (a model), shown by a test.
- **How it showed:** Names that fell due between the upgrade and the first contact with their sender never reached the receiver's vault.
- **Cause:** An inbox of version 1 has no signed head until its sender is heard. Only an outbox waited for a head before it forgot a name.
- **Fix:** Both wait.
- **Test:** `Version1.NoNameIsForgottenBeforeItHasAReceiptForTheVault`.
- **Cost:** An upgraded inbox whose sender never returns keeps its names. Their bytes go as before.
