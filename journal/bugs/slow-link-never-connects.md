# A link of over 1 s each way never connected

- **Found by:** an independent tester (a model), on routes. `plan` called the session feasible, and batches got `422`.
- **Cause:** Each step of a dial was given up after 2 s, whatever the map said. A link also cut each measure of its round trip to 2 s.
- **Fix:** A step lasts at least 1 s more than the map's round trip, and a measure may be twice the map's.
- **Cost:** None for links of under 500 ms each way.
- **Still open:** routes of two links of 1.5 s work, and those of 3 s are taken for down. By reading, a trace waits for 10 s at most, which is a limit of the wire, and their round trip is 12 s.
- **Test:** `test_links_of_over_a_second_connect`.
