# A process that had not heard of its clone denied a stored batch

- **Found by:** The history checker.
- **How it showed:** While two processes ran with one key, the one that the peer had left answered `204` or `404` for what the other did. That lasted for
  the 10 s until its links timed out, for the moment after a pause, or for as long as the clone reached only other relays.
- **Cause:** Having caught up once, a gateway trusted its disk for ever.
- **Fix:** A denial is held until the peer has answered on this process's channel, since a peer has one channel at a time. A sender asks for the head. A receiver
  puts a challenge in its status, and the sender echoes it. If a new channel brought news meanwhile, or the peer is silent for 5 s, the answer is `503`.
  All that wait share one question. A group's members fence each other, and do not ask.
- **Test:** `tests/custody/clone_test.cc`, and `tests/api/isolation_test.py` for each kind of denial. Neither judge excuses a clone's denial now.
- **Cost:** One or two round trips and three small messages for each denial, and for each list. While a peer is down they take 5 s, and a denial gets `503`.
  No design can avoid that last, since a peer that is down looks like one that talks to a clone.
- **What we turned down:** Denying after a timeout, since silence is the very case of the bug. A lease, which would delay every restart. Asking the relays, which may lie.
  Asking for every client: the hot folders poll each second and look up each file's id before they send it, so they would have paid for idle traffic, and stopped spooling
  while the peer is down. They send `Cache-Control: max-stale`, since they act on no denial but by asking or sending again.
- **What is left:** A `202` may call a batch pending that the clone has delivered. Its only advice is to ask again. `UnheardClone.DoesNotCallPendingWhatTheOtherHasDelivered` shows it.
- **Tried:** asking the peer before every `202` but a batch's first. That test then passes, and `Briefed.AnOutboxGoesOnSpooling` fails: while a peer is down, a repeat or a question about an accepted batch waits 5 s and gets `503`, where `202` is promised.
  Nor would it end the bug, since the clone may have delivered a batch that is new here. A peer that is down and one that talks to a clone send this process the same nothing, so only a gateway that never spools for a silent peer is free of it. It was undone.
