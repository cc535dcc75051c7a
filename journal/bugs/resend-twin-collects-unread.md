# Resending a name that was twice in doubt marked unread batches as collected

**Found by** an independent tester (a model), on the store, in 0.2.0. The twin with no bytes was resent as a name alone, which the receiver took for a collection.

**Fix.** The work on signed chains had already removed it: only a batch with bytes is resent, and a receiver takes a name alone only under its own signed collection.
`fork resolve` still printed "resending" for the twin that it dropped, which is mended.

**Test.** `OldDisk.ANameThatIsTwiceInDoubtIsResentOnlyWithItsBytes`.
