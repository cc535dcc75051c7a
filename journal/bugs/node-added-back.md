# A node that stopped while out of the map never started again, and SIGHUP killed one that was starting

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** it went by its kept map alone, and heeded the signal only once it ran.
- **Fix:** it asks the coordinator first, and takes the signal from the start. It came with the rest of 0.3.0, and the first case
  passes.
- **Test:** `test_a_node_that_stopped_out_of_the_map_starts_once_it_is_back` and
  `test_a_reload_during_start_up_does_not_kill_a_role`, in `tests/operations/starting_test.py`.
