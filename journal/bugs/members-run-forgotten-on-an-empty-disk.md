# `bill` forgot a member's missing run once it returned with an empty disk

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A member restarted while the coordinator was down, sent 10 MB, and got an empty disk. `bill` named that run until the member was back, and then exited with 0.
- **Cause:** A page had only the last start that it heard of each member, and `bill` looked only before a member's first page and after its last.
- **Fix:** A page keeps the starts that later ones replace, up to 256 for each member. One with no page of its own is missing if the member's next run began a new disk.
  Runs are ordered by when the others last heard them, so the member's own clock plays no part.
- **Test:** `test_a_bill_still_lacks_that_run_once_the_member_has_an_empty_disk` and `BillTest.AndThoughThatMemberRunsAgainOnAnEmptyDisk`.
- **Cost:** 14 bytes on each other member's page for each restart.
- **What cannot be told:** If the disk went on, an idle run that crashed looks just like a busy one that a backup has replaced. `bill` notes the run and says so. Failing would spoil a month's bill for good after one idle crash.
- **Considered, and not built:** Closing the others' pages at each new start would let a member that keeps crashing use up the day's pages.
