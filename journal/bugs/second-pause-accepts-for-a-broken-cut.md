# A gateway that was paused twice accepted batches for a broken cut

- **Found by.** An independent tester (a model), on the latest fixes to refusals.
- **How it showed.** The session gave `422`. After the second of two pauses, 8 s apart, 12 batches got `202`.
- **Cause.** The wait after a pause ran for 6 s in every 12 s, even if it had ended in a refusal long before.
- **Fix.** That time is forgotten as soon as a batch finds that the refusal is no longer old.
- **Test.** `HardTimes.NorAfterASecondPause`.
- **Cost.** Batches wait about 0.6 s after each pause.

## One that keeps being paused

- **How it showed.** A gateway that never ran for 0.6 s on end accepted and held batches after 6 s.
- **Cause.** Only an unbroken 0.6 s counted as catching up. But answers arrive during a pause as well, and each turn reads them and sends more tests.
- **Fix.** The limit of 6 s is gone. A batch is refused once the gateway has had 12 turns since that batch came, and the tests still fail. A count
  for the whole session would refuse a batch on tests from before a long pause, so each batch has its own.
- **Test.** `HardTimes.NorWhileTheSenderKeepsBeingPaused` and `StarvedSender.*`. In 1,296 runs on virtual time, with pauses of 0.45 to 20 s, turns of 1 to 400 ms, and
  relays that were killed, paused or dropping, no batch was accepted for a broken cut or refused for a mended one. A repair was found within 6 turns.
- **Cost.** While such a gateway refuses, each answer takes up to 12 turns: 8 s at one turn in 0.7 s. A session that was not refusing waits no longer than before.
- **Still open.** If the pauses began before the refusal, no spell is ever proved, and batches are accepted after 6 s. `HardTimes.NorIfThePausesBeganBeforeTheCutBroke` is expected to fail.
  Counting turns toward a first proof was not built: where a gateway and its relays starve together, its own pauses are all that keeps it from refusing wrongly.
