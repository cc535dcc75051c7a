# An owner that had lost its relays kept its shards

- **Found by:** An independent tester (a model), on sessions and groups.
- **How it showed:** `422` in both directions, beside two members that reached every relay.
- **Cause:** An upload put the handover off for 60 s, as if it were planned. And a member counts as linked while one link is up,
  or has been silent for under 10 s.
- **Fix:** A member with no link hands on at once, whatever is being uploaded.
- **Test:** `Ailing.AnUploadDoesNotKeepShardsWithAMemberThatReachesNoRelay`.
- **Cost:** None.

## An owner that reached too few, or lost them silently

- **How it showed:** The first kept its shards, and its bank answered `422`. The second took 16 s to hand on.
- **Cause:** Members told each other only whether any link was up. And the handover waited for a calm, which never comes while a member is absent.
- **Fix:** Heartbeats carry how many relays answer. A member that has had fewer than another for 3 s hands on, calm or not. From
  the first moment it holds a new batch and does not refuse it, since the next owner may have the routes. Members ping their links every
  second, or an idle one would notice a silent relay 6 s after a busy one, and seem better off.
- **Test:** `test_those_that_reach_too_few_relays_own_nothing_and_no_batch_is_refused` in `tests/operations/lagging_member_test.py`,
  `Ailing.AMemberThatReachesFewerRelaysThanAnotherOwnsNothing` and `Ailing.AMemberThatReachesNoRelayHandsOnItsShardsThoughAThirdIsAbsent`.
- **Cost:** A member that lacks even one relay that another has owns nothing. The pings take about 100 bytes a second of each idle link.
- **The first fix had a bug,** which an independent tester (a model) found: every such move was urgent, so one relay that ignored each owner in turn cut every upload
  of over 5 s. A move now waits for an upload, for up to 60 s, unless the member reaches under half as many: `Ailing.OneRelayThatIgnoresAnOwnerCutsNoUpload`.
- **Rejected:** To move only shards whose sessions are infeasible. A member cannot judge a shard that it does not own, so the shard would come back
  with the next calm, and a receiver does not know that its peer's session is infeasible.
- **Left:** Members that reach equally many relays count as equal, though they may be different ones.
