# An old disk showed an outcome that a later disk had signed otherwise

**Found by** independent testers (models), on groups and on outcomes.

**Showed.** After a takeover, a payment with a receipt read as `410 void`, and its channel then delivered nothing. After another takeover, and after a lone receiver got its first disk back, a payment that both banks had signed as stopped was served. A third tester got the void payment from a lone gateway that woke after its replacement had stored it, and was restarted.

**Cause.** The disk held a decision that the sender had never heard, and the receiver showed it at once. The sender could correct only to "in doubt", so it aborted every stream for the void one. The model took an old disk for an empty one.

**Fix.** After a start, the receiver [shows such a batch only once the sender has agreed](../start-catches-up.md#outcomes), in reads, lists, look-ups, receipts and bundles. A correction can now say "stored", and the batch then comes again.

**Cost.** What was in flight at a crash gets `503` until the sender is heard.

**Wrong guess.** That only the batches on the disk at the start need wait. The mended model showed that one which is decided again must too.

**Tests.** `UnheardOutcome`, and the searches `receipt no-withhold`, `no-withhold_again` and `no-correct`.
