# A restored sender took on its peer's shorter name retention

**Found by** an independent tester (a model), on the store. After a restore or a wipe, a repeat within the sender's own retention was delivered twice.

**Cause.** The sender learned only the names that the receiver still kept, and dropped its own if a gap lay between.

**Fix.** The question for names says how long the sender keeps them, and the receiver answers the difference from its vault. They must lead to the sender's own signed head, like any others.
Having the receiver keep names for the sender's time was simpler, but lets one bank override the other's settings, and would not have helped to compare chains.

**Test.** `OldDisk.ARestoredSenderKeepsNamesThatOnlyItsPeerHasForgotten` and `AWipedSenderLearnsThemFromSeveralVolumes`.
`Vault.AnOldDiskMovesItsReceiptsThereAFewInEachTurn` now waits until the names are past both retentions, so that it still meets a gap.

**Cost.** One field in the question. A volume is taken whole, so a few names are kept for longer than they need be.

**Still open** if the receiver has also turned its vault off or lost it: the names in the gap then exist nowhere, and the sender's older ones go with them. `OldDisk.ARestoredSenderKeepsItsNamesThoughItsPeerHasNoVault` shows it.
