# The loss of one unused link moved a shard whose peer was down

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** The owner lost one of six relays for 5 s. The group answered `503` for the absent peer until it returned.
- **Cause:** [An owner that lacks a relay waits for no absent peer](cut-off-owner-waits-for-absent-sender.md), since it cannot tell one from a peer that only the others reach.
- **Fix, in part:** The move waits for up to 60 s, as for an upload, while one of the shard's outbound sessions is `peer_down`. A session that the member's own links cut off is `infeasible` instead, and still moves the shard at once.
- **Test:** `Ailing.ButABriefLossOfOneRelayMovesNoShardThatSpoolsForAnAbsentPeer`, whose host now also says that the absent peer is `peer_down`. `APeerThatIsDownHoldsItsShardForAMinuteAtMost` and `AndNotAtAllIfAnotherOfItsPeersIsCutOff` bound the wait.
  On real members, with a forwarder that cut one relay, a batch for the dead peer got `503` before the fix, and `202` in nine runs of nine after it. An owner that lost all of a live peer's relays handed on after 4.5 s, before and after.
  Those runs are not among the tests, since a starved owner rightly loses its shard.
- **Cost:** A peer that has lost every link but the one to that relay looks down too, and now waits a minute for the move. So does a bank that only sends, is cut off from this owner, and shares its shard with a peer that is down.
- **Left by that:** A longer loss moves the shard, since a wait with no end would stop those two for good. So does a loss of 3 s if the absent peer only sends: nothing then tells it from one that is cut off.
  Both ended with [briefings](../briefings.md), which replaced this wait and its tests.
