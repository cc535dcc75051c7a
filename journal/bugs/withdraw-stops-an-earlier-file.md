# `withdraw NAME` stopped an earlier, good file of that name

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** once after the sender had restarted with its peer away, and once while the mistaken file waited in `sending`. The mistaken file was delivered both times.
- **Cause:** a search for a later file that failed counted as finding none, and it read only the accepted batches.
- **Fix:** the command withdraws nothing until it knows. It also asks for a trace, which now says whether a later file waits, and what the disk has while the gateway catches up. The hot folders report the names that repeat.
- **Test:** `test_the_command_stops_no_earlier_file_of_the_name_while_its_gateway_catches_up` and `test_the_command_stops_no_earlier_file_while_a_later_one_of_the_name_waits_in_the_hot_folders`.
- **Cost:** one more request. With a token that may not trace, a gateway that is catching up needs `--exact`.
- **Wrong guesses:** that failing with the search was enough. That would forbid withdrawal just when the peer is down.

## A report that is older than the command

That fix went by the last report, so it missed a file that had come since, and any file while the folders were paused or down.

- **Fix:** the command waits until every reporter has looked at its folders after the command began, and stops nothing if that takes over 10 s. No clocks are compared. A report says how long after the answer to the last one it looked, and the gateway adds that to when the last one came. So a report that was held up on its way does not pass for a fresh one. Every member that answers gets each report.
- **Silence is not absence.** A gateway keeps the empty file `hot-folders` once it has had a report, so that a restart does not hide stopped folders. Once one reporter of several falls silent, the others do not speak for a batch that was pending by then. A restart in a new container looks the same, so those batches need `--exact`. A report that cannot name all repeated names, as from 0.7.0, counts as none. The outbox's listing has the answer too, for a token that may not trace.
- **Cost:** a withdrawal by name waits for 1 s on average and 2 s at most, and for two reports just after a start. `--exact` and `DELETE` do not wait.
- **Options that lost:** two reports in a row, which doubles the wait. A mark on each batch of the hot folders, which older gateways would refuse.
- **What it cannot see:** hot folders that have never reported to this gateway or member, or that stopped before its restart while a standby's go on.
- **Test:** `test_the_command_stops_no_earlier_file_before_the_hot_folders_have_reported_a_later_one`, `test_a_restarted_gateway_does_not_take_silent_hot_folders_for_none` and `test_a_standbys_reports_say_nothing_of_the_files_of_silent_hot_folders`.

## A name that was used before

An independent tester (a model) found that only a name's first use was guarded. With a third file waiting, the command named the second as the latest, and then stopped it. It also stopped a batch of `send` while a file of its name waited.

- **Cause:** the report listed only names that the folders had twice, and was searched by id. Such a list cannot say whether the later file is a batch yet.
- **Fix:** the report also lists the names of files that are not submitted, or were refused. The gateway looks up the batch's file name in that list, and the command names no batch as the latest while it is there.
- **Cost:** the error that names the latest id can take 2 s more. A report has room for 20,000 names, and a peer with more needs `--exact`.
- **Left:** a later file that is being uploaded, or whose answer was lost, is in neither state. It guards only the batch whose id is the name.
- **Test:** `test_the_command_stops_no_file_of_a_name_in_daily_use_while_a_later_one_waits` and `test_the_command_stops_no_batch_of_another_program_while_a_file_of_its_name_waits`.
