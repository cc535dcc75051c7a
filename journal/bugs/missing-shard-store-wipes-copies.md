# A member whose shard store was moved aside wrote an empty one over the sound copies

- **Found by:** an independent tester (a model), on groups.
- **Showed:** all members lost power, and the owner's copy had a bad byte. The operator moved that shard's store aside, as `store check` advised. After the start a batch with a `202` was gone from all three.
- **Cause:** a copy counted as whole if its `position` could be read, so it kept its stamp and won the tie. The file that shows a store to have been used had gone with the store.
- **Fix:** a position above zero with no files is no copy, and `store check` says so. The names are synced before the first such position, so a power loss cannot leave that state.
  The advice now tells a member to start as it is.
- **Test:** `DamagedCopy.ThatIsMovedAsideIsNotTakenForAnEmptyStore`, and `test_the_folders_of_a_group_are_checked_and_salvaged_too`.
- **Cost:** one sync of the folder for each copy after a start.
- **Wrong guess:** to mark that copy as damaged. With the other holder gone, it would still have been opened, found sound, and copied to the follower.
