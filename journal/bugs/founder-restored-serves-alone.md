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
- **Open:** A backup that takes the settings back too has no `[group]` table, and still serves alone. So does one that finds etcd
  emptied and is reached by no member. `test_nor_does_a_backup_of_the_whole_machine_deny_the_groups_batch` is expected to fail.
  The fix left to try is for relays to refuse a lone process while that bank's members answer them.
