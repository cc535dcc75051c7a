# A session was refused because its cheapest copies formed a cycle

- **Found by.** An independent tester (a model), on maps, the coordinator and bills.
- **How it showed.** With z in carriers, adding a link made a feasible session infeasible at any rate.
- **Cause.** The cheapest cover had a cycle, and no other was tried.
- **Fix.** Already fixed by the work on 0.3.0.
- **Test.** `Copies.AreFoundThoughTheCheapestFormACycle` in `tests/planner/near_optimum_test.cc`.
