# Open: hot folders hold two kinds of file that were never sent

- **Found by:** An independent tester (a model), on the bank's tools, and a developer (a model).
- **How it showed:** After the upgrade, files that were seconds old went to `failed/` as perhaps sent. So does a dropped file that the bank submitted again, if `folders`
  restarts before the gateway takes it. Each has its reason, and nothing is lost.
- **Cause:** After a restart every file in `sending/` may have been sent. With no position and no receipt, any forgotten id may be its own. And the gateway's word
  that it dropped those bytes does not say which try that was.
- **Fix:** None was tried. The first needs the gateway to say how old its forgotten ids are. The second needs the file's name in `sending/` to say that it came after the drop.
- **Test:** `SendingFaults.AFreshFileThatAnUpgradeFindsUnsentIsNotHeld` and `ADroppedFileThatTheBankSubmitsAgainIsNotHeldAfterARestart`, expected to fail.
