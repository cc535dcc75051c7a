# The old map's advice stalled a session, or billed 63 times the optimum

- **Found by.** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed.** With the coordinator down, a new map made one link narrow or dear. The gateway went on using it.
- **Cause.** A new plan book took the old advice if it was still certified, and certifying looks at neither capacity nor price.
  Advice kept for a session that had not started was not checked either.
- **Fix.** `PlanBook::inherit` takes it only if each plan still carries the reserved rate, and its cost beside stripes is within
  2% of what it was on the map that it was made for. Kept advice is dropped with its map.
- **Test.** `tests/protocol/old_advice_test.cc`.
- **Cost.** A session whose advice is dropped plans alone until new advice comes, and may meet others on the cheap links.
- **What was tried.** Comparing with the cost of stripes alone would drop sound advice on every new map, since a crowded session
  is rightly dearer than that.
