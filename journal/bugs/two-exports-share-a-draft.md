# Two exports to one file left a bundle that did not verify

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** the second was interrupted, and the first exited with 0.
- **Cause:** the second truncated `FILE.partial` under the first.
- **Fix:** the draft is locked, and a second export is refused.
- **Test:** `test_an_export_leaves_the_draft_of_another_alone`.
- **Cost:** none. A draft of its own for each export would have left one behind at each interruption.
