# Partly open: an owner that had lost its relays kept its shards

- **Found by:** An independent tester (a model), on sessions and groups.
- **How it showed:** `422` in both directions, beside two members that reached every relay.
- **Cause:** An upload put the handover off for 60 s, as if it were planned. And a member counts as linked while one link is up,
  or has been silent for under 10 s.
- **Fix:** A member with no link hands on at once, whatever is being uploaded.
- **Test:** `Ailing.AnUploadDoesNotKeepShardsWithAMemberThatReachesNoRelay`.
- **Cost:** None.
- **What failed, and what is left:** An owner that reaches too few relays still keeps its shards, and one that loses all of them
  silently takes 16 s. No test shows these. The fix left to try is to hand on a shard whose sessions are infeasible to a member
  with more links. The same tester found that a member with 10 to 30 MiB free is not called full, since its ballast counts as
  free.
