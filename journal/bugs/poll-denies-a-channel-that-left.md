# A poll denied a channel that had left the map

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** `GET /v1/inbox?channel=cards` got `404`, though that inbox had uncollected batches.
- **Cause:** The guard against a misspelt channel looked only at the map.
- **Fix:** It looks at the store's inboxes too. In a group only a peer's owner has those, so the member that gathers the answers judges.
- **Test:** `test_a_poll_of_all_peers_finds_a_channel_that_has_left_the_map`, and `test_a_groups_poll_of_all_peers_finds_a_channel_that_has_left_the_map`.
- **Cost:** In a group, a misspelt channel gets its `404` only once every owner has answered.
