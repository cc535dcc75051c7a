# Three tests did not wait for what they relied on

**Found by** the full test run. Each failed once, and the product had done what the manual says.

| Test | Cause | Now it waits until |
|---|---|---|
| `test_the_audit_log_of_several_workers_has_each_batch_once_and_no_renumbering` | It stopped the gateway at once. The log follows the store, and leaves the last batches to the next start | The log has every batch |
| `test_a_cursor_that_goes_back_as_the_gateway_restarts_doubts_what_was_shown_since` | It copied the cursor as soon as a file was in view. A copy from before the hand-over is recorded has that file in doubt too. This was inferred from the failure | The cursor has nothing unshown |
| `upgrade_instant` | Its first payment came before the restarted gateway had caught up, and got `503`. On starved cores that happened in 10 runs of 60, and in 5 of 48 on 0.7.0 | The channel has caught up. 120 runs of 120 then passed |

Their assertions are unchanged.

A fourth, `test_unread_files_outlive_their_machine_and_any_folder_can_be_tidied_away`, failed once under the sanitizers. By reading it raced as the second did: it took the folders away before the hand-over was recorded, which puts those files in doubt. It now waits for the same record.
