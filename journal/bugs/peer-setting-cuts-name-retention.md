# A restored sender took on its peer's shorter name retention

**Found by** an independent tester (a model), on the store. After a restore or a wipe, a repeat within the sender's own retention was delivered twice.

**Cause.** The sender learned only the names that the receiver still kept, and dropped its own if a gap lay between.

**Fix.** The question for names says how long the sender keeps them, and the receiver answers the difference from its vault. They must lead to the sender's own signed head, like any others.
That left a receiver whose vault is off. Such a one now keeps the names themselves for the sender's time, up to a year. We do that only then, since it stretches the receiver's own setting.

**Test.** `OldDisk.ARestoredSenderKeepsNamesThatOnlyItsPeerHasForgotten`, `AWipedSenderLearnsThemFromSeveralVolumes` and `ARestoredSenderKeepsItsNamesThoughItsPeerHasNoVault`.
`Vault.AnOldDiskMovesItsReceiptsThereAFewInEachTurn` now waits until the names are past both retentions, so that it still meets a gap.

**Cost.** One field in each of two questions, and record 22. A volume is taken whole, which at first [revived forgotten names](wipe-revives-forgotten-names.md).
