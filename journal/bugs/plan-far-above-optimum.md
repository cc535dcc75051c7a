# Plans far above the optimum on tight maps

- **Found by.** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed.** A session that declared 95% of an uplink was billed 1.76 times the optimum, and 1,373 of 17,266 random tight
  maps had a plan over 1.15.
- **Cause.** When no rounding of the recoded optimum fitted, the session fell back to stripes. The work on 0.3.0 mended that case.
  Apart from that, a recoded plan that won only on small generations was put first, though it cost up to 1.76 times the stripes.
- **Fix.** If the first recoded plan costs over 5% more than the stripes, the stripes alone are advised. It is still open on 19 of
  9,133 random tight maps, most of which count z in carriers. The worst is 1.33.
- **Test.** `tests/planner/near_optimum_test.cc`. `ARecodedOptimumThatNoWholePlanFitsIsStillApproached` is expected to fail.
- **Cost.** Such a session sends its small generations on stripes or copies.
- **What was tried.** The rounding itself was not changed.
