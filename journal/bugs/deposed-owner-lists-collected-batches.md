# A deposed owner listed batches that had been collected since

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** For up to 2 s after it was cut off, `GET /v1/inbox` there listed a batch whose collection another member had confirmed.
- **Cause:** Rule 2 was applied only to requests about one peer.
- **Fix:** A member confirms each shard that it serves before it looks at all inboxes.
- **Test:** `test_an_owner_that_was_cut_off_lists_no_batch_that_has_been_collected_since`.
- **Cost:** A round trip between members for each such request, and one message for each shard.
