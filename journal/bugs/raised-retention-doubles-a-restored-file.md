# Restored hot folders sent a file again, once the retention of ids was raised

- **Found by:** an independent tester (a model), on earlier fixes.
- **Showed:** a backup had a file in `sending`. It was delivered and forgotten, `name_retention_seconds` was raised, and the restored folders sent it again.
- **Cause:** the folders compared the file's age with the present setting, not the one under which its id was forgotten.
- **Fix:** the store records, with its clock, for how long it has really kept every name. After a raise that grows only as the gateway runs, and the API gives it in place of the setting.
- **Test:** `Retention.OneThatIsRaisedClaimsNoNameThatHasAlreadyGone`. It reads a new field, so only the tester's case on real processes was seen to fail.
- **Cost:** a few bytes in each record of the clock.

## A raise with the upgrade

- **Found by:** the next tester (a model), who raised it with the upgrade from 0.4.0. The peer got the file twice in both runs.
- **Cause:** that release left no record, so the store claimed the whole new setting.
- **Fix:** such a store claims what it can show. Names go in the order of their collection, so an outbox has kept all since the oldest collection that it still has. One that has forgotten nothing sets no bound.
- **Test:** `Retention.OneThatIsRaisedWithAnUpgradeClaimsNoNameThatHasAlreadyGone`.
- **A regression:** the claim is the least of all outboxes, so one with no collected name left brought it to zero. Another tester (a model) saw a plain upgrade hold files in doubt that were taken 4 s before.
- **Its fix:** the vault dates the last forgotten receipt too. Half its age counts, since that is the receiver's clock, so a plain upgrade claims at least half the setting. The test is `Retention.APlainUpgradeClaimsHalfTheRetentionThoughNoCollectedNameIsLeft`.
- **Open:** if an outbox's vault is off, or has had nothing since a lost disk, the claim can still start near zero. Files that were in `sending` at the upgrade may then be held in doubt, so let that folder empty first. `Retention.AnUpgradeWithNoVaultClaimsHalfTheRetention` is expected to fail. No fix was tried.
