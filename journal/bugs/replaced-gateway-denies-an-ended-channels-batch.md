# A replaced gateway denied a batch of a channel that had ended

**Found by** an independent tester (a model), on clones and outcomes.

**Showed.** The receiver's machine was suspended, and a replacement with a slow clock stored batch 2. The channel then left the map, with the sender's statement "through 2". The old machine woke, answered `204` for batch 2, and signed that batch 1 was the last.

**Cause.** A process that had once caught up never looked at the statement, and out of the map there is no sender to ask.

**Fix.** A statement that goes past the disk takes back all that the process had concluded, as a start would. It then holds its uncollected batches and answers `503`, until the staff give `statement from --through`.

**Cost.** A sender that overstates now puts a running receiver in doubt too, and not only one that was away for the end. The same command ends that.

**Still so.** With a bare tombstone, the woken process cannot be told from one whose sender merely fell silent. Only the relays' fence stops it.

**Test.** `Ending.AStatementShowsAProcessThatWasReplacedThatItLacksABatch`.
