# `withdraw NAME` stopped an earlier, good file of that name

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** once after the sender had restarted with its peer away, and once while the mistaken file waited in `sending`. The mistaken file was delivered both times.
- **Cause:** a search for a later file that failed counted as finding none, and it read only the accepted batches.
- **Fix:** the command withdraws nothing until it knows. It also asks for a trace, which now says whether a later file waits, and what the disk has while the gateway catches up. The hot folders report the names that repeat.
- **Test:** `test_the_command_stops_no_earlier_file_of_the_name_while_its_gateway_catches_up` and `test_the_command_stops_no_earlier_file_while_a_later_one_of_the_name_waits_in_the_hot_folders`.
- **Cost:** one more request. With a token that may not trace, a gateway that is catching up needs `--exact`. A file that has waited for under 2 s, or was reported to another member of a group, is not seen.
- **Wrong guesses:** that failing with the search was enough. That would forbid withdrawal just when the peer is down.
- **Still open:** `test_the_command_stops_no_earlier_file_before_the_hot_folders_have_reported_a_later_one` shows it with the folders paused. With running folders and the peer down it did not show in three tries, since the command then takes 2 s, and a report comes meanwhile. A fix must wait for a report that was made after the command began, which would delay each withdrawal by up to 4 s at today's pace of reports. The members of a group must also share reports. Neither was built.
