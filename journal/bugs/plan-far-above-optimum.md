# Plans far above the optimum on tight maps

- **Found by.** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed.** A session that declared 95% of an uplink was billed 1.76 times the optimum, and 1,373 of 17,266 random tight
  maps had a plan over 1.15.
- **Cause.** When no rounding of the recoded optimum fitted, the session fell back to stripes. The work on 0.3.0 mended that case.
  Apart from that, a recoded plan that won only on small generations was put first, though it cost up to 1.76 times the stripes.
- **Fix.** If the first recoded plan costs over 5% more than the stripes, the stripes alone are advised. If the first plan is 8% over the optimum, every count of
  symbols is tried, since the guess at which round well knows nothing of room. Of the 7,594 feasible maps of the test's seeds 0 to 9,999, that took those
  over 1.15 from 17 to 8, and the worst from 1.33 to 1.24.
- **Test.** `tests/planner/near_optimum_test.cc`. `ARecodedOptimumThatFillsItsCutIsStillApproached` is expected to fail.
- **Cost.** Such a session sends its small generations on stripes or copies. The plans of `close` are unchanged.
- **What was tried.** In six of the eight that are left, no count up to 64 fits on the optimum's links at all. Their stripes need 120 symbols to fit, so the
  session fills its cut, and the optimum leaves no room to round up. What remains is to reserve a few percent less than was declared, which would slow a session that fits.
- **Later.** That was a wrong guess. Stripes tried too few counts of symbols, and the recoding LP starts from them. Six more usual counts took the 8 to 3, and trying every count
  where stripes are 8% over their share took them to none. But seeds 10,000 to 29,999, which I had not looked at, have 9 of 15,202, and the worst is 1.40. Seven declare over 94% of their cut.
