# A node that is down for the end of its rotation stays out while there is no coordinator (open)

- **Found by:** An independent tester (a model), on earlier testers' leads.
- **How it showed:** A gateway or member held both keys, and had the map that lists `OLD NEW`. It was down when `NEW` was published, and started with no coordinator. It had no link until the coordinator returned.
- **Cause:** A node signs with the first listed key that it holds. Neighbours refuse that one, and only a link could bring it the newer keys.
- **Fix:** None was tried. A node could try its other listed key after a refusal. `relaymesh key forget FILE OLD`, or a copy of the map, brings it back.
- **Test:** `test_a_gateway_that_missed_the_end_of_its_rotation_needs_no_coordinator`, which is expected to fail.
- **Cost:** None.
