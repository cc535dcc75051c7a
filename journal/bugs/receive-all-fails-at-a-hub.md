# `receive --all` failed with many inboxes

- **Found by:** an independent tester (a model), on the commands.
- **Showed:** `431` with 56 long names, and "Too many open files" past about 505 inboxes.
- **Causes:** its poll named every peer's position. Each inbox holds two descriptors, and the command kept the soft limit.
- **Fix:** the poll names as many as fit 6 KiB, those with faults first. For the rest the gateway takes its own collection. The command raises its limit, as the hot folders do.
- **Tests:** `test_the_positions_of_all_inboxes_may_outgrow_a_request` and `test_inboxes_may_outnumber_the_soft_limit_on_descriptors`.
