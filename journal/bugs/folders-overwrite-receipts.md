# The hot folders overwrote a signed receipt

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** after both gateways went back, a corrected file took the same number and name, and its receipt replaced the first. A reason could be
  overwritten too.
- **Cause:** every move replaced what was there.
- **Fix:** no move does. A second receipt gets `.2`, unless it is for the same batch, as after a kill. A failed file takes a name that is free in
  `reasons` too.
- **Test:** `SendingFaults.NoReceiptIsOverwrittenAfterARollback`, `AFileIsNotFiledTwiceAfterAKill`, `NoReasonIsOverwrittenOrTakenForANotice` and
  `DropFolderTest.NeverReplacesAFile`.
