# A damaged volume of the vault let a wiped sender deliver repeats twice

- **Found by:** an independent tester (a model), on the upgrade, backups and damage, by reading the code.
- **Showed:** the sender learned only the names after that volume, and went on. A repeat of any earlier batch became a new one.
- **Cause:** the receiver's answer skipped the volume just as it skips names that are past their retention. A chain has no gaps, so the sound names before it went too.
- **Fix:** the answer says that it follows damage. A sender that does not have those names itself stops as `forked`, with the last number that it cannot learn, and its operator decides.
- **Test:** `Vault.ASenderThatCannotLearnTheNamesBeforeADamagedVolumeRepeatsNoneOfThem`. `Vault.ADamagedVolumeCostsOnlyItsOwnReceiptsAndNames` now expects the fork too.
- **Cost:** that session waits. Resolving [still doubled them](resolved-vault-fork-doubles.md) in 0.3.1, which both banks need. The names before the volume are still not learned, since nothing ties them to the signed head.
