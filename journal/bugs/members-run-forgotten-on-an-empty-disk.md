# `bill` forgot a member's missing run once it returned with an empty disk

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A member restarted while the coordinator was down, sent 10 MB, and got an empty disk. `bill` named that run until the member was back, and then exited with 0.
- **Cause:** A page had only the last start that it heard of each member, and `bill` looked only before a member's first page and after its last.
- **Fix:** A page keeps the starts that later ones replace, up to 256 for each member. One with no page of its own is missing if the member's next run began a new disk.
  Runs are ordered by when the others last heard them, so the member's own clock plays no part.
- **Test:** `test_a_bill_still_lacks_that_run_once_the_member_has_an_empty_disk` and `BillTest.AndThoughThatMemberRunsAgainOnAnEmptyDisk`.
- **Cost:** 14 bytes on each other member's page for each restart.
- **That left a backup out.** If the disk went on, an idle run that crashed looked just like a busy one that a backup had replaced. `bill` only noted the run, and exited with 0 on a low total.
  It said nothing at all if the backup was taken during the run.
- **Second fix:** The two histories no longer look the same. A member saves a page as it starts, so every run that was heard must have pages up to five minutes before it was last heard.
  `test_a_bill_still_lacks_a_members_lost_run_once_it_is_restored_from_a_backup` and `BillTest.AndTheRestOfAMembersRunFromWhichItsBackupWasTaken` failed before it. An idle run that crashes now takes one of the day's pages, as any other run already did.
- **Considered, and not built:** Closing the others' pages at each new start would let a member that keeps crashing use up the day's pages.
