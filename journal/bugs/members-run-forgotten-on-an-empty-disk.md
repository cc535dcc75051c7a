# `bill` forgets a member's missing run once it returns with an empty disk (open)

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A member restarted while the coordinator was down, sent 10 MB, and got an empty disk. `bill` named that run until the member was back, and then exited with 0.
- **Cause:** A page has only the last start that it heard of each member, and `bill` looks only before a member's first page and after its last.
- **Test:** `test_a_bill_still_lacks_that_run_once_the_member_has_an_empty_disk` is expected to fail.
- **Considered, and not built:** Checking every start that a page names finds nothing, since the new one overwrites it. Closing the others' pages at each new start would let a member that keeps crashing
  use up the day's pages. What is left is a bounded list of starts on each page, checked only where the member's next page begins a new series.
