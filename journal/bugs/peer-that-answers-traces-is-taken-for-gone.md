# Batches were accepted across a broken cut, for a peer that still answered traces

- **Found by:** an independent tester (a model), on the transport.
- **Showed:** at z = 0, with every route broken by `flip`, `drop` or a one-way cut, batches got `202` between the refusals, as late as 34 s. On virtual time 8 of 400 such mixes did at z = 0, and 1 of 400 at z = 1.
- **Cause:** a peer's silence counted only unanswered polls. A flipper spoilt those while some traces got through, and one relay's word then made the peer seem gone, 20 ms after its last answer.
  The links into a peer that is gone refuse nothing.
- **Fix:** for any relay's word, the silence counts from the last trace that the peer answered.
- **Test:** `LoneWitness.IsNotBelievedOfAPeerThatAnswersTraces`.
- **Cost:** none seen.

## What no fix can reach

The same 800 mixes now have 34 looks with a late `202` of this kind, where they had 129, in 6 runs. All six began in `peer_down`.
If the peer's own relays let no answer through, and say that it gives none, the sender has the same history as when the peer hangs. Batches for such a peer must be spooled. They are not sent.
That is now a stated limit, and `RouteLease.LapsesAndBatchesAreSpooledUnsentWhileThePeersOwnRelaysAllDrop` shows it. A peer that answers traces and no poll for 10 s is also `peer_down`, as a gateway that has stopped serving must be.
A scratch build called a peer down only when more than z relays saw its link out, and never for a mere silence. That gives up the promise for a peer that hangs, and the test still had no `422` in 30 s.

Two other mixes at z = 0 accepted a batch 3.4 and 3.6 s after the break, where 3 s are promised. [That has its own cause](flippers-get-batches-accepted.md).
