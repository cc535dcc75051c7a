# Damage near a segment's end reached every copy after a restart of all

- **Found by:** `test_a_damaged_copy_is_replaced_by_a_sound_one`, which got a lasting `507` in 6 of about 80 runs on a loaded machine.
- **How it showed:** The damaged owner began a term with the follower as its second holder, and only then logged `copy_failed`. Both holders were damaged by then, so the third copy was replaced too.
- **Cause:** The owner left unread all that the follower had settled. But the fill skips only whole parts of 256 KiB, so the rest was compared, and sent where it differed.
  Reading showed a second way: a follower's segment that is too long is sent whole.
- **Fix:** The owner asks the fill what it skips, and reads everything else. It reads again if a segment drops out of that.
- **Tests:** `SettledSegments.AreReadPastTheirLastWholePartSinceThatMayBeSent` and `AreReadInFullIfTheyAreSentInFull`.
- **Cost:** Before a shard serves, the owner also reads the batches that reach into each segment's last part.
- **Wrong guess:** [That a store of 100 kB has nothing settled](damaged-copy-replaces-sound-ones.md). A closed segment counts as full, so one is enough. The follower only had to live long enough to write its note.
