# The upgrade held files that 0.2.0 had never sent

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** at a bank that moves its receipts away, the files in `sending/` went to `failed` as perhaps sent, and later ones passed them.
- **Cause:** 0.2.0 kept no position. Without the last receipt, such a file looks like one that was sent before the oldest remembered id.
- **Not changed:** holding is right where nothing tells. A file's times are reset by a copy or a restore, so trusting them could send it twice. The manual now has
  such a bank empty `sending/` first.
- **Test:** `DispatcherTest.AFileWhoseIdMayHaveBeenForgottenIsHeldAndNoOtherIs` shows the holding.
