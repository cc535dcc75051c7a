# What an earlier group left in etcd misled a new one

- **Found by:** A lead from reading the code, and then on virtual time.
- **How it showed:** etcd was restored from a backup of the bank's earlier group. After the next change of owner the shards were never served again. And `group add` at an empty member made it a stranger to its group, until it was emptied again.
- **Cause:** A claimant follows etcd's record if that is later than its own, and an earlier group's terms were higher. An empty member took etcd's list of members, identity and all.
- **Fix:** A new group's terms [outrank an earlier one's](old-release-copies-the-identity.md). An empty member refuses a change of members before it reads that list.
- **Test:** `EarlierGroup.DoesNotTakeOverThroughABackupOfItsRegister` and `DoesNotGiveItsIdentityToAnEmptyMemberThroughTheRegister`.
- **Cost:** A new machine's address must be given to another member. The first part needed the founder's clock to be later than it was at the earlier founding, until [entries named their group](another-groups-entry-in-etcd.md).
