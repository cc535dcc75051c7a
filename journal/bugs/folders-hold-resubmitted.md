# A dropped file that the bank submitted again was held again after a restart

- **Found by:** a developer (a model).
- **Showed:** the file went back to `failed/` if `folders` restarted before the gateway had taken it.
- **Cause:** after a restart every file in `sending/` counted as perhaps sent, and the gateway's word that it dropped those bytes does not say which try that was.
- **Fix:** the position [records each try](folders-resend-dropped.md). A drop counts only against a file that was accepted, was tried in an earlier epoch, or is
  older than that record.
- **Test:** `SendingFaults.ADroppedFileThatTheBankSubmitsAgainIsNotHeldAfterARestart` and `ButOneIsWhoseTriesThePreviousReleaseDidNotRecord`.
- **Cost:** none beyond that record.
