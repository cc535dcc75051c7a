# At a group, `wait` started again with each owner

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** The owner stopped 8 s into `wait=10`. The answer came after 19 s.
- **Cause:** The request was repeated at the next owner as it had come.
- **Fix:** The time spent is taken out of its `wait`. An upload's counts from the end of its body, as at a lone gateway.
- **Test:** `test_a_wait_does_not_start_again_with_another_owner`.
- **Cost:** None.
