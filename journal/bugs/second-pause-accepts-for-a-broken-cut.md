# A gateway that was paused twice accepted batches for a broken cut

- **Found by.** An independent tester (a model), on the latest fixes to refusals.
- **How it showed.** The session gave `422`. After the second of two pauses, 8 s apart, 12 batches got `202`.
- **Cause.** The wait after a pause ran for 6 s in every 12 s, even if it had ended in a refusal long before.
- **Fix.** That time is forgotten as soon as a batch finds that the refusal is no longer old.
- **Test.** `HardTimes.NorAfterASecondPause`.
- **Cost.** Batches wait about 0.6 s after each pause.
- **Still open.** A gateway that never runs for 0.6 s on end cannot test again. After 6 s it accepts and holds batches, since a refusal might be just as wrong.
  `HardTimes.NorWhileTheSenderKeepsBeingPaused` is expected to fail.
