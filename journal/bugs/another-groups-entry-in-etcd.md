# Another group's entry in etcd stopped a group for good

- **Found by:** An independent tester (a model), on [the fix that numbered terms from the founding](old-release-copies-the-identity.md).
- **How it showed:** A bank ran `group create` again by mistake, and then went back to its first disks with the same etcd. Or an earlier group was founded on a clock that was ahead, and etcd was restored from its backup. Every shard then said that both holders had lost their copies, even with etcd emptied.
- **Cause:** A claimant saved any record in etcd that had a higher term, and an entry did not say whose it was. No order of terms is right for both directions.
- **Fix:** An entry ends in an extension with the group's identity. A claimant treats another group's as if etcd had been emptied, which the rules allow at any time.
- **Test:** `EarlierGroup.ServesAgainThoughALaterOneHasUsedItsRegister`, and both cases on real processes.
- **Cost:** 35 bytes an entry.
- **Left by that:** Releases before 0.3.3 neither write nor read the identity, so the later group's entries still stop the first if such a member wrote or reads them. With 0.3.2 alone, that took a later group with more terms. `LaterGroup.DoesNotStopTheFirstThroughEntriesThatNameNoGroup` shows it.
  That ended once no group had to run with such a member: an entry that names no group now counts as none.
- **Rejected:** The identity in the key, since members of earlier releases would then claim in another place. Passing over every entry that names no group, since a group of mixed releases writes them all the time. Numbering terms from 1 again, which brings back a loss.
