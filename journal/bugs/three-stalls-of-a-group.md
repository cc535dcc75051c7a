# Three ways in which a group stayed weak

**Found by** reading, and by an independent tester (a model), on damaged copies.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A shard moved to a member that was out of descriptors. It took no part until it was restarted | Any store that did not open counted as damaged, and with no sound second holder as a failed disk | After a shortage it hands the shard on, or tries again | `Takeover.OneMemberGoesOnThoughItHasNoDescriptorsAsItsStoresOpen` |
| Members lacked equally many relays, but not the same. The owner kept a session that it could not carry | Only the numbers were compared | [Dead ends](owner-lacks-the-right-relays.md) | `Stalls.NoneWhileAnotherMemberHasTheRelaysThatTheOwnerLacks` |
| An empty member on 0.3.3 joined a group that had used channels. It counted as a copy, and failed as an owner | Formats were held back only from members that were there already | A member that has owned such a store notes that on its disk, and does not tell that newcomer that it is heard | `Stalls.NoOutdatedMemberJoinsAGroupThatHasUsedNewFormats` |

The last test replaces one that kept 0.3.3 out of any upgraded group. That would have broken the promise that a group can go back until it has used something new.
