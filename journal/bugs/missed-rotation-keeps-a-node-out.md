# A node that was down for the end of its rotation stayed out while there was no coordinator

- **Found by:** An independent tester (a model), on earlier testers' leads.
- **How it showed:** A gateway or member held both keys, and had the map that lists `OLD NEW`. It was down when `NEW` was published, and started with no coordinator. It had no link until the coordinator returned.
- **Cause:** A node signs with the first listed key that it holds. Neighbours refuse that one, and only a link could bring it the newer keys.
- **Fix:** Until it hears a neighbour, a node that holds several listed keys tries each for 4 s. It cannot wait for a refusal, since a neighbour does not answer a key that it does not know.
- **Wrong guess:** That a link which comes up shows that the key is good. When the neighbour dials, it comes up at this end alone, several times a second.
- **Test:** `test_a_gateway_that_missed_the_end_of_its_rotation_needs_no_coordinator`.
- **Cost:** Such a node has its links 4 s late.
