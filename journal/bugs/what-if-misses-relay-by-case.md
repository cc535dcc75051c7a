# A what-if spared a relay whose region was spelt in another letter case

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** `plan --without region:london` kept a relay in `London`, and called a session feasible that the loss makes infeasible. `tag:` and `--each region` did the same.
- **Cause:** Only policies were checked for letter case.
- **Fix:** A loss takes its relays in any letter case.
- **Test:** `PlanCommand.ALossTakesItsRelaysInAnyLetterCase`.
- **Cost:** None.
- **Rejected:** Refusing two spellings in `nodes.csv`, which would stop folders that work.
