# One fault held a session on dear stripes

- **Found by:** An independent tester (a model), on bills under lasting faults.
- **How it showed:** Four rules fell back to stripes, and none weighed the cost. The bills are the lab's, in dollars over the optimum.

| Fault | Cause | Fix | Before | After |
|---|---|---|---|---|
| A dead uplink leaves the session `degraded` | It always planned fresh stripes | Any certified plan may serve that meets only the failures which those stripes meet, if they are within z. Mending ignores those failures | 1.64 | 1.01 |
| Two relays die under a session that was advised stripes | No recoded advice was taken to mean that the operator forbids it | The advice says so, from the coordinator's `recoding` | 1.65 | 1.04 |
| One relay promises top-ups | Promises switched recoding off, and nothing traced them | An audit finds the link at which they begin, and recoded plans shun it | 1.18 | 1.03 |
| Links lose 2% in bursts | Each promise counted at its worst cost, and there was one for every four generations | The guard counts the dollars that relays report. Promises only bound what is not yet reported | 1.09 to 1.18 | 1.06 in ten runs of ten |

- **Test:** `tests/protocol/lasting_fault_test.cc`, and `TopUpGuard.WeighsWhatTheTopUpsCost` and `PromiseTrail` in `top_up_test.cc`.
- **Wrong guesses:** That the usual audit would do. It found the link and raised its price by 30%, but one symbol through that relay brings all the promises, so no price is right.
  And that the allowance could follow what recoding saves, with each promise still at its worst cost. That gives 0.22 promises a generation on `ocean`, and loss makes 0.27.
- **Cost:** An audit for each 150 ms to 5 s while promises keep coming. A relay that makes fewer than one for two generations is noticed a second or more later than before.
  Old gateways refuse advice with a new field, so the operator's choice takes the place of a number that they do not use.
- **What was left:** These were still four rules. [One price](stripes-whatever-they-cost.md) has since replaced them. The relay that promises is left, but not named.
