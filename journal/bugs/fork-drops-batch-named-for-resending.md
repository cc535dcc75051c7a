# Resolving a fork dropped batches that the operator had named

- **Found by:** A developer (a model), from a tester's lead on [a group's retention](group-retention-ends-early.md).
- **How it showed:** In a test, six collected batches were in doubt, and the sender had the only copies. The fork listed them as ones that can be sent again, and resolving succeeded, but some were never sent.
- **Cause:** A group's shard let go of copies to keep room free, in a fork too. And the list was made once, so it missed that, as it did when a copy gave way to another session's batch.
- **Fix:** A forked session's copies go only for a batch that needs the room. The list is made again when any has gone, so naming it is refused.
- **Test:** `Commons.RetainedCopiesOfAForkedSessionStaySinceTheyMayBeTheOnlyOnes` and `OneThatHasGivenWayToANewBatchIsNotOfferedToBeSentAgain`.
- **Cost:** Until a fork is resolved, its copies can hold room that other members' batches wait for.
