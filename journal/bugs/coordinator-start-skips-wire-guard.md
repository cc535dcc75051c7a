# A coordinator's start took a map that some nodes were too old for

- **Found by:** An independent tester (a model), on maps.
- **How it showed:** A move to a quorum, refused at `publish` and at SIGHUP, was served after a restart. Nodes of 0.3.3 then missed a revocation.
- **Cause:** The start read `map_file` by another path than SIGHUP.
- **Fix:** For a file that needs a newer wire, it starts on the kept map and reloads. A reload now waits to hear the nodes, as `publish` does.
- **Test:** `test_a_coordinator_hears_the_nodes_before_it_takes_the_wire_version_of_its_map_file`.
- **Cost:** Such a map is served up to 15 s later.
- **What is left:** A coordinator with no usable kept map has only the file to start on.
- **What a second tester found:** The fix held a restored coordinator on its backup's map while any member was down, so a map that most nodes have now passes. And a new `operator.pub` made the kept map unusable, so the file's handovers now vouch for that. `tests/operations/quorum_test.py` has both.
