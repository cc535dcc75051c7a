# The manual's steps for a doubt doubled collected batches

**Found by** an independent tester (a model), on the JMS bridge. The steps were in no release.

**Showed.** After a restore of the broker, the staff collected the payment that had arrived and ran `--again`, as the manual said. It was delivered again.

**Cause.** The steps were written for batches that are not collected. Collecting one a second time changes nothing at the gateway, so no bridge can see it.

**Fix.** The manual and the bridge's own message give other steps for collected batches: stop the consumers, deliver all, and remove those that had arrived by `relaymesh_seq`. What the bridge delivers is unchanged, so the old steps would still double them.

**Cost.** The queue's consumers stop meanwhile.

**Not built.** An option to skip through a number would serve only if the bank had taken them in order, which several consumers do not.

**Test.** `test_its_steps_after_a_restore_leave_the_bank_only_what_it_lacks`.
