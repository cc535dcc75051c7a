# The upgrade makes hot folders hold every file after an earlier fork and a lost disk (open)

- **Found by:** an independent tester (a model), on [the fix for unlisted drops](old-drop-is-unlisted.md).
- **Shows:** under 0.7.0 a fork is resolved with nothing dropped, and the sender's disk is then replaced. After an upgrade within the ids' retention, each new file for that peer is held in doubt.
- **Cause:** 0.7.0 made no list for a resolution that dropped nothing, and 0.6.0 made none at all. After a lost disk both leave just a count of forks, so no rule can tell them apart.
- **Why it stays:** to send in both cases, as 0.7.0 did, can send a payment that the staff dropped. Holding only after a loss that this release has seen would do the same for a file that is restored after the upgrade.
- **Ways round:** upgrade once the outbox's listing no longer has `unlisted_drops`. Or use `relaymesh send PEER FILE`, or settle each file, until then.
- **Test:** `test_the_upgrade_holds_no_file_after_a_lost_disk_and_a_fork_that_dropped_nothing`, marked as expected to fail.
