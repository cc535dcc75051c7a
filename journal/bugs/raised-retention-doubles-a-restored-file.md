# Restored hot folders sent a file again, once the retention of ids was raised (partly open)

- **Found by:** an independent tester (a model), on earlier fixes.
- **Showed:** a backup had a file in `sending`. It was delivered and forgotten, `name_retention_seconds` was raised, and the restored folders sent it again.
- **Cause:** the folders compared the file's age with the present setting, not the one under which its id was forgotten.
- **Fix:** the store records, with its clock, for how long it has really kept every name. After a raise that grows only as the gateway runs, and the API gives it in place of the setting.
- **Test:** `Retention.OneThatIsRaisedClaimsNoNameThatHasAlreadyGone`. It reads a new field, so only the tester's case on real processes was seen to fail.
- **Cost:** a few bytes in each record of the clock.
- **Open:** a raise shortly before or with the upgrade from 0.4.0 has left no record, so `Books::names_kept_for` claims the whole new setting. The next tester (a model) raised it with the upgrade, and the peer got the file twice in both runs.
  `Retention.NorIfItIsRaisedWithTheUpgrade` is expected to fail. No fix was tried. Such a store could claim only the age of the oldest name that it still has.
