# `plan --each` missed a stall of small batches

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** It listed no stall for a carrier. With that carrier dropping and the plans held, a batch of 500 bytes did not arrive.
- **Cause:** It judged only the plan for full generations, which was recoded. Small ones take stripes, on other routes. `--without` did the same.
- **Fix:** A session stalls if any of its advised plans does.
- **Test:** `Stalls.AreListedForAnyOfASessionsPlans`.
