# A new run of the sender had reads turned away

**Found by** `history_workers_founding`, which failed `no_stop` in one run of 17: a read that had waited for 0.7 s got `503 catching_up`, 0.09 s into `group create`.

**Cause.** The founding had no part in it. The read's wait of 0.5 s had ended before, and it was being confirmed with the sender. A new run of the sender, or a new owner in its group, does not know what
its predecessor sent to whom, so it counts each pending batch as one that a clone of the receiver may have. The denial was then refused, though the batch was a round trip away.
In that history the other bank is a group, whose shards move back to a wiped founder about then. That this was the failed run's trigger is inferred, since its record was not kept.
Three new histories showed the same answer, after the same 0.1 to 0.2 s, at each restart of a sender.

**Fix.** A `GET` whose denial has missed such a batch waits up to 5 s for it, and is served again with no `wait`. One loop in `Call::confirm` does that for every route, and the poll of all inboxes has its own.
A list that has batches is still given at once. [The earlier fix](new-channel-refuses-reads.md) rejected looking again because every denial would need the loop.

| Option | Why not |
|---|---|
| Have the sender store what it offered to which run | A sync before each signature, and an old disk would understate it |
| Look again on a timer | The timer would outlive the store that `group create` closes. A wait for the batch ends with it |

**Wrong guess.** That the request was replayed on the new group's store. A member never asks its peer to confirm.

**Cost.** Behind a large batch from a new run, the `503` comes after 5 s, and no longer at once.

**Test.** `UnheardTest.test_no_question_is_turned_away_for_a_batch_that_a_new_run_of_the_sender_brings`, which fails every time on 0.7.0.
