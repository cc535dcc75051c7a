# A founder that went back to before its group served alone, and ousted the group

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** It denied a batch that the group had accepted, gave that number to a later one, and displaced the other
  members at every relay.
- **Cause:** A lone store in `data_dir` was taken to mean that the group had yet to be made.
- **Fix:** With a `[group]` table and a lone store, a gateway starts only if etcd says that there is no group. Otherwise it names
  the folder to move away, after which it catches up as an empty member. The other two serve meanwhile. etcd may
  have been emptied, so the gateway also listens for two seconds, and refuses if a member calls it.
- **Test:** `test_a_backup_from_before_the_group_does_not_serve_alone` in `tests/operations/founding_test.py`.
- **Cost:** Between adding the table and `group create`, a restart needs etcd.
- **What failed, and what is left:** Moving the store away by itself was rejected: with the prefix of a group that is gone, it
  would hide the only copy of pending batches. The first case still exits with 1, since it wants an answer from the member that
  now refuses to start. No answer in it is wrong.

## With its settings restored too

- **How it showed:** The same. It had no `[group]` table, so nothing on the machine knew of a group.
- **Cause:** Relays let the newer process win, whether it was a member or a lone gateway.
- **Fix:** A member outranks a lone gateway, and signs once for all of them that a group holds the key. Each neighbour keeps that
  on its disk, and answers a lone process with it, which then stops as a replaced one does. This also covers an etcd that was emptied.
- **Test:** `test_a_backup_of_the_whole_machine_does_not_deny_the_groups_batch`,
  `test_a_backup_of_the_whole_machine_gives_way_to_a_down_group_after_every_relay_restarts`, and four in `tests/links/members_test.cc`. They replace
  `Members.TheyAndALoneGatewayDisplaceEachOther`, whose first half asked for the bug.
- **Cost:** A bank that gives up its group needs a new key (`test_a_bank_goes_back_to_one_gateway_under_a_new_key`). A signature more in each member's handshake, and a small file on each relay.
- **Rejected:** To refuse a lone process only while members answer. It would still have denied batches while the whole group was down.
