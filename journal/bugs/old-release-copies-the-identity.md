# A member of 0.3.1 copied a new group's identity, and took it over

- **Found by:** An independent tester (a model), on [the fix that gave groups an identity](earlier-group-takes-over.md).
- **How it showed:** Two machines still had an earlier group's `data_dir`, and ran 0.3.1. Their shards replaced the founder's. Upgrading them afterwards did not help, since the identity was on their disks by then.
- **Cause:** That release merges any list of members that it hears, and the identity is in the list. Every group's terms began at 1, so the earlier ones were higher.
- **Fix:** A group's first term is numbered from the time of its founding, and that number travels with the identity. A member whose records or stamps are below the number in its own list is a stranger. In a group that is older, claims skip to 1,000,000,001, so such a disk counts as an old one.
- **Test:** `EarlierGroup.DoesNotTakeOverThoughItsMembersCopyTheNewIdentity` and `DoesNotTakeOverOneThatTheLastReleaseFounded`. Real members of 0.3.1 took over before the fix, and not after. Groups of 0.3.1 and 0.3.2 went to this release and back, one member at a time.
- **Cost:** `term` in `GET /v1/group` has 10 or 13 digits. A group that was founded before 0.3.3 still merges such a member's list, so an address may need `group add` again. It is protected only once it has been upgraded.
- **Rejected:** Keeping a stranger a stranger, since its first heartbeat may already carry the identity. Withholding the identity from a member that has not been heard: an empty one of 0.3.2 would then be a stranger for good.
