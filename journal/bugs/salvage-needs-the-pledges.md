# One bad bit in a member's `group` made `store salvage` save nothing

**Found by** an independent tester (a model), on upkeep. Every journal and batch was sound, and the message advised emptying the folder.

**Cause.** Only that file says which copies count, and the command gave up without it. It also holds the fence, so damage there hid the redo log.

**Fix.** Without it, the commands find the copies by their files' names, read them all, say that they may be old, and exit with 1. A log that can be read is laid over them if the fence cannot. The advice is now to move the folder aside.

**Test.** `StoreTest.test_the_folders_of_a_group_are_checked_and_salvaged_too`.
