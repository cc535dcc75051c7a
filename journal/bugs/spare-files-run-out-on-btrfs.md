# A full btrfs kept only the first new map (partly open)

- **How it showed:** A relay on a full volume ran on version 4, and started again on version 2.
- **Cause:** A map that was replaced becomes the next spare file. btrfs needs new room to write over a file.
- **Tried first:** Every such file was made with copy-on-write off (`chattr +C`). On Linux 7.3 the second write to a view of 899 bytes still got `ENOSPC`. Probably btrfs keeps so small a file inside its metadata, where the attribute does not apply.
- **Fix:** On btrfs, a spare that has been written is removed, and its room is taken again at once.
- **Test:** `FullBtrfsTest.test_each_map_is_kept`, on a real volume.
- **What is left:** Another program can take the room in between. Beside one that retried every 1 s, 100 ms or 10 ms, the last of eight maps was kept, in one run each. Beside one that never paused, only two were: `test_each_map_is_kept_beside_a_writer_that_never_pauses` is expected to fail. It publishes maps until one is lost, which was the second or third in eight runs of eight.
