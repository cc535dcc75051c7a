# A check that runs out of time after a lag lets a batch across a broken cut

- **Found by:** a model, which ran new seeds of `RandomAnswers`.

| Trial | Seeds | Wrong answers |
|---|---|---|
| Relays fail | 8,000 | Eight had no `422` within 23 s, all with a dropper, which was known. Seed 232114 gave one `202`, 3.4 s after the break |
| The peer dies beside z relays | 3,000 | Seed 202706 gave `503` for 0.4 s. That was known beside a dropper, and here the relay was cut off |

- **Cause:** the mesh's lag was about 0.5 s, so each trace into a failed relay took over 2 s. In every attempt two routes of the three that were needed answered. The check ended before any test had shown more than z failures.
  `RouteCheck::gave_up_too_soon` holds batches only if the peer is unheard or such tests are under way. The limit exists because an attacker who moves can spoil every check, and must not stop a session.
  [Seed 11515](bytes-pass-the-bill.md) once gave the same answer, under a change that was not kept.
- **Tried:** batches also wait after such a check while the mesh is congested. That mended the seed, but broke one case of `StarvedSender.AcceptsNoBatchWhileTheCutIsBrokenAndRefusesNoneOnceItIsMended`.
  It would also leave the wait with no bound while a congested mesh is under attack, so it was not kept.
- **Fix:** [the lease](../route-lease.md), under which no check passes by running out of time.
- **Test:** `RareAnswers.AreNoAcceptanceAfterACheckThatRanOutOfTime`.
