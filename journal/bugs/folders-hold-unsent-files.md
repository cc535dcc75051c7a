# The upgrade from 0.2.0 can hold files that were never sent

- **Found by:** an independent tester (a model), on the bank's tools.
- **How it showed:** after the upgrade, files that were seconds old went to `failed/` as perhaps sent. Each has its reason, and nothing is lost.
- **Cause:** 0.2.0 kept no position. With no receipt either, any id that the gateway has forgotten may be the file's own.
- **Why it stays:** the file of a process that stopped a month ago, just after its upload, differs from a fresh one only in its times. A copy, a restore or a `chown`
  renews the change time, and the write time is the writer's. Against a date from the gateway they would also rest on two clocks. A wrong guess sends
  a batch twice, which is worse than holding it, so none is made. Emptying `sending/` before the upgrade avoids it.
  No fix is possible: `cp -r` of such a month-old folder, with `sent/` and `receipts/` moved away, gives the very state that the test sets up, and the gateway has forgotten the id either way.
- **Test:** `SendingFaults.AFreshFileThatAnUpgradeFindsUnsentIsNotHeld`, expected to fail.
- **Closed since:** Unchanged, as intended: the forgotten batch may be this very file. docs/operators/upgrading.md says to let `sending/` empty first. The test is `SendingFaults.AFileThatNothingShowsToBeUnsentIsHeld`.
