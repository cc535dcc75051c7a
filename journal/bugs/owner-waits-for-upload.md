# An owner with no route to a peer kept the shard while a long upload lasted

- **Found by:** An independent tester (a model), on groups.
- **How it showed:** An owner lost the three of six relays that led to one peer. There was no receipt for the 35 s watched. Nothing was lost.
- **Cause:** A handover cuts uploads, so it waits for them for up to 60 s, unless the owner reaches under half as many relays as another member.
  That wait came with [a fix](owner-keeps-shard-without-relays.md) for one relay stopping all long uploads, which was worse.
- **Fix:** The move is also urgent once one of the shard's sessions is `infeasible`, which one relay cannot cause.
- **Test:** `Ailing.AnOwnerThatLosesHalfOfItsRelaysWaitsForNoUpload`, whose host now also says that a peer is cut off, and `APeerThatIsCutOffFromEveryMemberMovesNothing`.
- **Cost:** The upload is cut, and must be made again.
