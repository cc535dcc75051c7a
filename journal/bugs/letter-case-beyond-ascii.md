# A what-if took `Zürich` and `ZÜRICH` for two regions

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** `plan --without region:Zürich` lost one of two relays, and found no session infeasible.
- **Cause:** Letters were lowered byte by byte.
- **Fix:** libunistring folds them. So are carriers' names and policies' items, where two spellings are refused.
- **Test:** `PlanCommand.ALossTakesItsRelaysInAnyLetterCaseBeyondAToZ`.
- **Cost:** Network files with two such spellings of a carrier are now refused.
- **Wrong guess:** That the `C.UTF-8` locale is always there. Another independent tester (a model) found that `plan` aborted without its files, and that lowering misses `ß` and a final sigma.
