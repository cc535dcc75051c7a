# A waiting `map_file` was taken too soon, unseated, or forgotten

- **Found by:** an independent tester (a model), on [the fix that made it wait](restored-coordinator-stays-behind.md).

| Showed | Cause | Fix | Test |
|---|---|---|---|
| Two coordinators parted for good, which was a regression | Nodes on any map of that version counted as using the file | Their roots are compared. A peer's map that most nodes use is taken, though the file waits | `test_nodes_on_another_map_of_its_version_do_not_speak_for_a_waiting_one`. The peer's part has only the tester's case |
| A retired key ended the wait with an earlier version | Only handovers were compared | The file must be able to follow, as at a node | `test_no_earlier_version_unseats_a_waiting_handover` |
| A full disk ended the wait | The failure was ignored | It is tried again | `test_a_map_file_that_could_not_be_kept_is_tried_again` |
