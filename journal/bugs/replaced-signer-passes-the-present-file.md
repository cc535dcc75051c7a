# A replaced signer's map passed with the present `operator.pub`

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** The founder added a deputy, and then replaced it. The deputy alone went on from the map between, and commands and new machines took that.
- **Cause:** A lineage could start from any quorum that the present one covers, here the founder. Nothing held the file's `until` sections against it, and roles dropped them.
- **Fix:** A handover vouches for nothing if the file says that its heirs were replaced since. `countersign` keeps to that too.
- **Test:** `QuorumTest.ThePresentFileStopsAReplacedKeyThoughItCoversTheFounders`. The seeded model had missed it, since its readers have no former quorums.
- **A rule that was not taken:** To disregard every handover up to the highest `until`. A generous one, written by hand, would have locked the nodes out of the next true handover.
- **A second tester (a model)** showed that a node which had missed the handover no longer started on its own map. A former quorum now counts for that one: `QuorumTest.ANodeThatMissedAHandoverStartsOnItsOwnMapWithThePresentFile`.
- **Another tester (a model)** found two holes in that. `keys.map` was still dropped, with its revocations. And the present keys counted as seen, so they could not undo a thief's map. The next two tests there show both.
