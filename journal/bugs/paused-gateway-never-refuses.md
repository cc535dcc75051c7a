# A gateway that kept being paused never refused a broken cut (partly open)

- **Found by:** a review of our own limits.
- **Showed:** with pauses of 0.7 s and turns of 0.1 s, new batches got `503` for ever, and never `422`.
- **Cause:** each pause voids the rounds, and a round takes 0.7 s from the pause's end.
- **Fix:** beside them runs a `LongRound`, which no pause voids. It fails once the same links have stayed proved for 20 s, and stands only while each proof is under 1.5 s old, so it cannot outlast a repair by the promised 2 s.
  A relay's word is as fresh as its test. A proof against the gateway's own link is dated to the last trace that was answered before the pause, since only that shows that the gateway was reading and dialling.
- **Tests:** `PausedSender`. `HardTimes.ASenderThatKeepsBeingPausedHoldsACutInDoubtAndRefusesItInTheEnd` and `ACutIsInDoubtAndThenRefusedThroughPausesThatBeganBeforeItBroke` demanded the bug: `503` through all of 32 s. They now demand `503` for 20 s, `422` in each turn from 25 s, and never a `202`.
- **Cost:** on a machine that starves a gateway and its relays together, the gateway's pauses no longer hold back the `422` for more than z relays that answer nothing for 30 s. Such a session also traces its routes three times a second.

## Still open

We ran 48 mixes of pauses from 0.5 to 8 s, turns from 1 to 500 ms, and near or far relays that were dead, paused or dropping. These still never refuse:

| Case | Why |
|---|---|
| The gateway's own links fail, and it stands for over about 1.3 s at a time | What it knows of them is then too old. `PausedSender.RefusesForItsOwnRelaysThoughThePausesAreLong` shows it. For refused dials, links that dated each dial would do, and were not built |
| Silent relays, and pauses of over 4 s | They may have worked unseen between two tests |
| Droppers, and turns that are shorter than a trace's timeout, between pauses of over 1.3 s | The verdict is read a pause late |

Failed relays that answer every few seconds, or say that their link is catching up, also bring `503` for ever: see [false backlogs](false-backlog-hides-a-dead-relay.md#what-no-fix-can-reach).
