# A channel that a member on 0.3.3 held back stopped every empty poll of all channels

- **Found by:** a lead from reading, which a developer (a model) repeated on real processes.
- **Showed:** half way through a group's upgrade, a map with channels was copied to its members. The coordinator would have refused it. At an upgraded member, an empty `GET /v1/inbox?channel=*` then got `503 no_owner`, though every shard was served.
- **Cause:** the poll waited for an owner's word on each channel in the map, but no channel begins while a member runs 0.3.3.
- **Fix:** meanwhile, the owner's answer need not name such a channel. It lists every one that its store has.
- **Test:** `Gathering.APollOfAllChannelsDoesNotWaitForOneThatAnOutdatedMemberHoldsBack`. It needs a new call, so only the case on real processes was seen to fail.
- **Cost:** none. `receive --all` still names that channel's `404`, and exits with 1, until the member is upgraded.
