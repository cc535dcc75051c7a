# `files done` collected another channel's batch of the same number

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** the staff gave a file's whole name and forgot `--channel`.
- **Cause:** only the number at the front was read.
- **Fix:** the command checks the name with the gateway. If it cannot, the request carries the name, and the hot folders check it before they act.
- **Test:** `test_a_vanished_file_is_not_settled_under_another_name`.
- **Cost:** a request by name takes effect only once the gateway is there.
