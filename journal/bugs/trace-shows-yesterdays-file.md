# `trace` showed yesterday's file, with no word of what held up today's

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** today's `EOD.csv` waited for a cut, a full inbox or its marker. `trace` showed only yesterday's, as `collected`.
- **Cause:** the session's causes were added only if nothing was found, and the hot folders' report was never read.
- **Fix:** a warning gives each direction's cause, unless a batch that is shown has it. Others give the folders' reason for a file of that name, and their
  counts of waiting and failed files, since the report names only 20.
- **Tests:** `test_an_earlier_file_of_that_name_hides_no_hold_up` and `test_an_earlier_file_of_the_same_name_hides_no_broken_cut_that_keeps_the_next_out` in `tests/api/trace_test.py`.
  `test_trace_warns_of_a_waiting_file_that_the_folders_reported_to_another_member` does the same for a group.
- **Cost:** the warnings also come when no later file exists, as for as long as any file is left in `failed/`.
