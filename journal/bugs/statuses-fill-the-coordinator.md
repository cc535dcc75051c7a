# One bank's statuses filled the coordinator's memory

- **Found by:** An independent tester (a model), on the coordinator.
- **How it showed:** 16 statuses made the coordinator of 12 nodes hold 3.2 GB.
- **Cause:** Lists of links were bounded by the largest possible map, and could repeat a link.
- **Fix:** Failing links, each suspect's evidence and a session's cut keep one item for each direction of a link of this map. A suspect is kept once, and a session to a relay not at all. The rest is skipped and not refused, since an honest node may have another map.
- **Test:** `test_statuses_within_one_nodes_limits_do_not_fill_the_coordinator` and `StatusListsTest.CostNoMoreThanTheMapWhateverTheyRepeat`.
- **Cost:** A look-up for each item.
