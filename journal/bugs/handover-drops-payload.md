# A shard that was handed on took its last second of payload out of the statement

- **Found by:** an independent tester (a model), on bills and groups.
- **Showed:** five batches that got receipts just before a clean stop were billed, with no payload and a negative saving.
- **Cause:** the ledger asked the open stores once a second, and nothing asked one as it closed.
- **Fix:** the gateway counts whenever its shards change, which is before a store closes.
- **Test:** `GroupTest.test_a_shard_that_is_handed_on_has_all_its_payload_in_the_statement`.
- **Cost:** none.
