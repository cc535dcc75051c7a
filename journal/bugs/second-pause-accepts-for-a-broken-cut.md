# A gateway that was paused twice accepted batches for a broken cut

- **Found by.** An independent tester (a model), on the latest fixes to refusals.
- **How it showed.** The session gave `422`. After the second of two pauses, 8 s apart, 12 batches got `202`.
- **Cause.** The wait after a pause ran for 6 s in every 12 s, even if it had ended in a refusal long before.
- **Fix.** The check always begins, and new batches wait for it. Only the backlog is spared.
- **Test.** `HardTimes.NoBatchIsAcceptedAcrossACutThatBrokeInTheSecondOfTwoPausesOfABusySender`, with runs of 1 ms to 0.7 s. `StarvedSender.GetsItsBacklogAcross` guards the backlog.
- **Cost.** A starved gateway with a backlog takes no new batch until a check ends within one of its turns, as an idle one already did.

**Closed** by [the third answer](../not-known-yet.md). A gateway that is never awake for long enough to prove the cut answers `503`, [for 20 s](paused-gateway-never-refuses.md): `HardTimes.ACutIsInDoubtAndThenRefusedThroughPausesThatBeganBeforeItBroke`.
