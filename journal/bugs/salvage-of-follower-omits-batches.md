# Salvage of a follower left out confirmed batches, and exited with 0

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** after a kill of all members, it saved 28 to 42 of 51 batches that had `202`, and said nothing.
- **Cause:** a follower is a step behind, and the command read its copy as it does a holder's.
- **Fix:** it still saves what is there. For each shard that the member did not hold, or has no copy of, it names the holders and exits with 1. A shard with no peer is not named.
- **Test:** `StoreTest.test_the_folders_of_a_group_are_checked_and_salvaged_too`.
- **Cost:** none. A holder that stopped before the others cannot know that they went on, as with any old disk.
