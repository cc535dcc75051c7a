# The loss of one unused link moved a shard whose peer was down (open)

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** The owner lost one of six relays for 5 s. The group answered `503` for the absent peer until it returned.
- **Cause:** [An owner that lacks a relay waits for no absent peer](cut-off-owner-waits-for-absent-sender.md), since it cannot tell one from a peer that only the others reach.
- **Fix:** None was tried. It could keep the shard while an outbound session is `peer_down`.
- **Test:** `Ailing.ButABriefLossOfOneRelayMovesNoShardThatSpoolsForAnAbsentPeer` is expected to fail.
- **Cost:** None.
