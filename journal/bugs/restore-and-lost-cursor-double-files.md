# A restore and a lost cursor handed files over twice

**Found by** an independent tester (a model), on collectors and starts. It was in no release.

**Showed.** The gateway was restored from a backup, and the hot folders' `cursor.json` was removed. Three files that the importer had taken came again, with no doubt.

**Cause.** [A start](../start-catches-up.md) presumes that the last collector has had every batch, but told that only to the others. It took the last one to know its own position. A collector keeps its name when it loses its cursor.

**Fix.** A request for the lease with no stamp comes from a collector with no position. If that is the last collector, `lost_through` covers what is presumed of it.

**Cost.** After a plain restart or a failover, a collector that has lost its cursor has every uncollected batch of that time in doubt, and not only those that it claimed.

**Wrong guesses.** Storing it in `lost_through` would outlast the collector's later claims, and give every new collector a doubt. Adding it to `claimed_through` would stop a sound collector after each restore.

**Tests.** The two of `RestoredStore` that end in `IfThatHasLostItsPosition`.

**Changed test.** In `RestartsGiveAnotherCollectorADoubtAndTheLastNone`, the last collector now gives a stamp. With none, the test asserted this bug.

**Missed at first,** and found by a second tester (a model). A client that retries takes its lease before the sender is heard, so it was told only of what the old disk had, and it kept that lease. Ending such a lease later was not enough, so [it is no longer granted](blind-lease-doubles-payments.md).
