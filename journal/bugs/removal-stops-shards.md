# A removal was taken though too few members answered, and stopped the shards that still served

- **Found by:** An independent tester (a model), on groups.
- **How it showed:** Two of four members were dead, and the shards that the other two held went on. `group remove` of a dead one exited with 0, and those shards stopped too.
- **Cause:** Two things. An owner ended its term to change the roster, though no majority was there to vote for the next. And a change was checked only against the number of members.
- **Fix:** An owner ends no term by choice without a majority, and proposes no roster that would lack one. `check_change` refuses a removal that cannot be voted through, one of an absent holder whose fellow is absent too, and any change whose new copies do not fit.
  Either part alone is too little: members can die just after the check, and without the check the command would report a change that never happens.
- **A wrong guess:** That only members who take part should count. One that has restarted waits for the dead one, and removing that is the way out. So it counts if the leaver is the only one absent.
- **A newcomer's disk** was unknown until it was listed, since an empty member calls nobody. The member that is asked now calls it first, for up to 0.8 s. One that does not run is listed unchecked, because scripts add members before they start them.
- **Test:** `tests/group/changes_test.cc`, and `FourthMember.IsNotOverfilledByTheRemovalOfAnother`.
- **Left:** The room is checked once. Batches that arrive while the copies are made have 256 MiB.
