# A gateway that may have been replaced gave `id_conflict` unasked

- **Found by:** An independent tester (a model), by reading.
- **How it showed:** With its peer silent, as it is towards a replaced gateway, `409 id_conflict` came at once. The replacement may have delivered those very bytes under that id, and the advice to take a new id would double them.
- **Cause:** The refusal was not among those that are confirmed with the peer.
- **Fix:** It is now.
- **Test:** `test_a_gateway_whose_peer_is_silent_denies_nothing_since_it_may_have_been_replaced`.
- **Cost:** A conflict takes a round trip, and is `503` while the peer is silent.
