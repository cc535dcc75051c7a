# After a start over, a coordinator fetched no earlier map from its peer

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** `earlier_map_not_kept`, and unverified pages in the dashboard's bill.
- **Cause:** A role dropped the former quorums as it read `operator.pub`.
- **Fix:** It keeps them for earlier maps, and still takes no new map on their word.
- **Test:** `QuorumTest.ARoleCanCheckTheMapsFromBeforeAStartOverAndTakesNone`.
