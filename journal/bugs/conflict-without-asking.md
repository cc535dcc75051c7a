# A gateway that may have been replaced gave `id_conflict` unasked

- **Found by:** An independent tester (a model), by reading.
- **How it showed:** With its peer silent, as it is towards a replaced gateway, `409 id_conflict` came at once. The replacement may have delivered those very bytes under that id, and the advice to take a new id would double them.
- **Cause:** The refusal was not among those that are confirmed with the peer.
- **Fix:** It is now.
- **Test:** `test_nor_does_one_whose_peer_is_silent_as_it_would_be_towards_a_replaced_one`.
- **Cost:** A conflict takes a round trip, and is `503` while the peer is silent.
