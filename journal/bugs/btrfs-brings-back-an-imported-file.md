# After a power loss on btrfs, an imported file was in the inbox again

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** as a second link of the file in `done`, though the importer had synced both folders after its move. It was always the first import since the mount.
- **Cause:** btrfs's own. Two plain processes show it, in 1 of 427 cuts. One syncs folder A and then moves old files from A to B. The other moves each on to C, and syncs C and B. A must be in the log of single syncs, it seems, so that its moves are logged too.
- **Fix:** on btrfs the hot folders call `syncfs` before a group moves, which empties that log. The tester's script then showed it in 0 of 1,320 cuts. It had in 4 of about 970 just before, and in 2 of 582 on 0.7.0. That is evidence, and no proof.
- **Test:** `FilesInDoubt.OnBtrfsTheLogIsEmptiedBeforeAFileComesIntoTheInbox` checks the order of the calls. Only real cuts show the fault.
- **Cost:** one commit of the whole volume for each group, on btrfs alone. It was not timed.
- **Wrong guesses:** that the collector's syncs after the moves raced with the importer. Two scripts of that kind passed 4,600 cuts, and one failure had no such sync.
