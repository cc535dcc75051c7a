# A restored map refused a refill, and the session hung

**Found by** an independent tester (a model), on the store, in 0.2.0. The backup's map lacked the key that had signed the checkpoint, and the refusal outlasted the new map.

**Fix.** It was already gone: a refused stream now ends its channel, and the sender opens another.

**Test.** `OldDisk.ARefillThatAnOldMapRefusesGoesOnUnderTheNewOne`.
