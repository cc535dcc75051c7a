# `audit verify` passed a rewritten log, and a line before the first

- **Found by:** An independent tester (a model), on backups and upgrades.
- **How it showed:** A log written anew with the node's key, and numbered after a copied `--head`, was "Valid". So was any line put before line 1.
- **Cause:** A head was compared only if its line turned up, and the forger's own head said that it had been rotated away. Nothing covered the lines of 0.3.3, so a forged one passed for one of those.
- **Fix:** Every head's line must be seen. Line 1 has a chain of each earlier file, and if it opened its file, nothing may precede it there.
- **Test:** `AuditLogTest.ALogThatIsWrittenAnewPastACopiedHeadIsFound`, `ALineOrAFileThatIsPutBeforeTheFirstIsFound` and the one after it.
- **Cost:** An old head needs the copies of the rotated files. The first write after an upgrade from 0.3.3 reads the old files once.
- **Where 0.4.0 began the chain,** the first line after the upgrade adopts the lines of 0.3.3: `AuditLogTest.AnUpgradeAdoptsTheLinesBeforeSuchAChain`.
- **What is left:** A line that was added before that upgrade. The files are then byte for byte those of a sound log, which must verify, so no fix is possible. The verdict counts it as unsigned. `AuditLogTest.SoIsOneBeforeAChainThatAdoptedNothing` is expected to fail.
- **What a second tester found:** The fix blamed a file that had been moved away under 0.3.3, as its manual advised. Such a file, when named, counts as unsigned. Nothing tells the removal of a whole file of 0.3.3 from its rotation.
- **What a third tester found:** An adopted file could be emptied, or copied. Each adopted chain now answers for one file, and an empty old file fails while a chain is missing: `AuditLogTest.AnAdoptedFileThatIsDoubledOrEmptiedIsFound`.
