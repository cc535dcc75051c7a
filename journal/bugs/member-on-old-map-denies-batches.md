# A member on an old map took a shard, and its whole group denied receipted batches

- **Found by:** An independent tester (a model), on the operator's tools and groups.
- **How it showed:** A member was stopped while a bank joined, and started while the coordinator was down. It was given that bank's shard, and
  all three members then answered `404 unknown_peer` for batches that had receipts. Its poll of all inboxes was empty.
- **Cause:** Each member judged by its own map, and none knew which the others had.
- **Fix:** Heartbeats carry the map's version, and a member sends its signed view to one that is behind. A member that has heard of a later map, or has
  not heard from its group, answers `503 no_owner` in place of `404 unknown_peer` or an empty poll.
- **Test:** `test_one_that_has_no_coordinator_denies_no_new_peer_and_gets_the_map_from_the_others` in
  `tests/operations/lagging_member_test.py`, and `Ailing.AMemberKnowsThatItsMapIsOldThoughTheOneThatToldItHasDied`.
- **Cost:** A gateway keeps its signed view in memory. A member that is cut off answers `503` for a misspelt peer.
