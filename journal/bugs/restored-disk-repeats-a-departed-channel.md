# A restored receiver gave out collected files again, if their channel had left the map

[Tombstones](../tombstones.md) have since replaced this fix, and closed all but the last point.

- **Found by:** an independent tester (a model), on hot folders.
- **Showed:** a file was imported and collected after a backup, and its channel was removed. After the restore it was in the inbox again, with no warning, though the sender was up and knew better.
- **Cause:** a channel that has left has no stream to bring its mark back, so the backup's own counted as settled.
- **Fix:** a sender lists its channels' collections on the sessions that remain. A lone gateway that has uncollected batches in a departed channel waits for that, as it would in any other. Those that the sender has as collected are `awaited`, so collectors put them in `held/`.
- **Not chosen:** collecting them unseen. The list is unsigned, and a signed mark past the backup's end could not be joined to its chain.
- **Test:** `Channels.AnOldDiskLearnsWhatWasCollectedInOneThatHasSinceLeft`.
- **Cost:** a few bytes in each handshake. After a start, such batches wait while that peer is down.
- **The next tester (a model)** found a regression and three gaps, each of which was rerun on real processes:
  - Folders with a sound cursor held files that they knew were done. They now report that cursor first. They still hold them if it is past the restored disk's end, since its chain cannot be checked there.
  - A poll of all peers still listed those batches. It now gets `503`, and says what to do. `test_an_old_disks_poll_does_not_offer_what_was_collected_in_a_session_that_has_left` covers both.
  - Neither a group nor a gateway with that bank in `settled_peers` waited for the list. Both do now (`Channels.EvenInAGroupOrFromASettledPeer`).
- **Open:** with no session left, nobody can be asked. The disk then looks like a sound one whose batches were never read, and those must be given to the bank. `Channels.EvenIfNoSessionIsLeft` is expected to fail. A sender of an earlier release says nothing either.
- **Also open:** the cursor that is past the restored disk's end. `test_a_cursor_past_an_old_disks_end_holds_nothing_of_a_session_that_has_left` is expected to fail. It runs `receive`, which has the folders' collector.
