# A journal could take frames from the blocks of an earlier one

- **Found by:** an independent tester (a model), reading the store. 59 real power cuts did not show it.
- **Showed:** in a test that lays an old journal's frames behind a new one's snapshot: they were replayed. That needs a file
  system that shows stale blocks after a crash, such as ext4 with `data=writeback`.
- **Cause:** a frame's checksum was seeded with its offset alone.
- **Fix:** each journal has a salt, from its snapshot and the time. The snapshot alone would not do, since one backup can be
  restored twice. A random salt would have made the simulator draw other numbers.
- **Test:** `Damage.AJournalTakesNoFrameFromTheBlocksOfAnEarlierOne`.
- **Cost:** part of stored format 3.
