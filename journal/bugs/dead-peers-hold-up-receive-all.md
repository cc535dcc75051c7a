# Peers that were down held up a sound peer's files

**Found by** an independent tester (a model), on operating a mesh. With eight inboxes of dead peers, `receive --all --follow` took 39 s from a sound peer's receipt to its file, for as long as they were down.

**Cause.** A new collector's first claim waits 5 s for the sender. The command asks about one inbox after another, and asked about each of these in every round.

**Fix.** The gateway counts that wait from its open challenge, or from when it last heard the sender, as it does after a start. So only the first claim waits. Under `--follow`, a round that has had such a wait leaves the inboxes that it has yet to visit to the next.

**Cost.** Each dead peer's inbox still takes 5 s once, and a file can wait behind one of those. A peer's first files wait behind all that come before it by name. A claim in the moment before a returning sender is heard gets `503`, where it would have waited.

**An option that lost.** A thread for each inbox would print paths side by side, and a kill could then leave more files in doubt.

**Tests.** `CollectorLeases.ASenderThatIsDownIsWaitedForOnceAndNotByEachClaim` and `test_a_sound_peers_file_does_not_wait_for_each_dead_peer_in_turn`.
