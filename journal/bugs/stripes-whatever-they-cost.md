# A fault that could not be avoided held a session on stripes, whatever they cost

- **Found by:** An independent tester (a model), on bills under lasting faults, for the first two rows. The project's own sweep of 700 random maps and faults on virtual time, for the others.
- **How it showed, cause and fix:** Bills are in dollars over the optimum.

| Fault | Bill | Cause | Fix |
|---|---|---|---|
| A sender's uplink keeps promising top-ups | 1.66 | Honest mixers passed the promise on, and paid a symbol on each cable to end it | A relay with no mixer at or before it cannot owe one, so the next ignores its promise |
| With z = 2, each bank has a dead uplink | 1.31 | Both lay on one stripe, and only the first failure of each stripe counted as unavoidable. The second closed every recoded plan | All count. Of a link's ends, the one with more failures is taken |
| A relay sets marks at random, or a receiver's uplink promises | 1.16 to 1.91 | Promises switched recoding off, and a link that brought them closed its plans, though the top-ups cost little | Top-ups are a price, at what they were measured to cost. Nothing but a failure closes a plan |
| An uplink forges | 1.59 | A `degraded` session could keep its advised plan only if that was recoded. Its stripes went by a dear cable to reach the forger | Any plan may serve |

- **Test:** The last five of `tests/protocol/lasting_fault_test.cc`.
- **Wrong guess:** That a session which doubts had tipped onto stripes would be mended. It was not while its plan for full generations was still the recoded one. It is now.
- **Cost:** Where stripes are dear, a session pays for top-ups until relays have told of them, which takes a second or more. One map of the 700, with a lagging uplink, went from 1.32 to 1.50 in its first 15 s.
  A relay that overstates the top-ups on its own links raises that price too.

## Still open

In the sweep, every session that could avoid its bad relays billed under 1.12. Of those that could not, 13 passed 1.15.

| Maps | Bill | Why |
|---|---|---|
| 7 | 1.2 to 1.55 | A sender's uplink is late for every deadline. Each mixer then sends twice, which costs about as much as stripes |
| 4 | 1.17 to 1.96 | With two bad relays no plan avoids both, so the optimum is taken to be that with no fault. The session rightly pays to avoid one |
| 2 | 1.16, 1.20 | An uplink fails now and then. Until enough of its links have failed at once, the other end of each may be at fault, and the session pays to go round it |

For the first row, mixers could leave out what is late, but an honest relay that is late would then thin the surplus. Or they could wait for it, but one relay could then stall a session.
A bounded wait was tried: up to 320 ms more, on plans that cross a link that brings top-ups. Four such maps of 200 went from 1.22, 1.47, 1.32 and 1.48 to 1.21, 1.43, 1.28 and 1.49, and a relay can always be later still. It was not kept.
Having both uplinks send a mixer the same combinations would leave nothing to top up. But a promise can be ended only by a symbol, so that needs a new frame that every relay of the plan reads.
`LastingFault.AnUplinkThatIsAlwaysLateCostsLittleThoughItCannotBeAvoided` is expected to fail.

The second row was [the judge's mistake](lab-counts-on-an-avoidable-relay.md).

For the third, only a mild surcharge for slow links and old failures left the one such map of those 200 at 1.23 or 1.26. What is dear is the closed links, which change faster than mended plans come, and a closure is not a price that can be lowered.
`LastingFault.UplinksThatFailNowAndThenCostLittle` is expected to fail.

Links that lag by 100 to 800 ms billed over 1.15 in 2 of 36 runs on virtual time, at 1.20. With only the mild surcharge for slow links and that wait, it was 4 of 36. `SteadyBill.IsNearTheOptimumThoughLinksLag` is expected to fail.

## On real processes

`lab run` judged 100 random crossings, each with one or two lasting faults. 80 had z of 1 or 2 and faults within it, and 76 of those passed. 20 had z = 0, and 19 passed.

| Faults | Bytes, dollars | Likely cause, from the reports alone |
|---|---|---|
| z = 2, and two bad relays among four uplinks or cables (three maps) | 1.15 to 1.35, 1.14 to 1.39 | The second row above. The lab holds the session to the optimum with no fault, though one of the two can be avoided |
| z = 2, `top-up` and `replay` among three uplinks | 1.05, 1.18 | The third row |
| z = 0, `replay` at one of two uplinks | 1.16, 1.16 | 28 resends. One bad relay is beyond that z, and this one passes half its tests |

The first and last rows may also explain two bills that a tester had seen once each: 1.18 at z = 2 with a kill and a one-way cut, and 1.17 at z = 0 with `replay`. All 20 maps with a kill and a cut passed here.

After the judge was corrected, 97 of 100 new crossings passed, all with faults within z. 31 of them could not avoid every fault, and the three that failed were among those, with z = 2 and three uplinks.

| Faults | Bytes, dollars |
|---|---|
| `stall` at a sender's uplink, and `lie` at a receiver's | 1.14, 1.21 |
| `delay` at a sender's uplink, and `replay` at a receiver's | 1.20, 1.49 |
| `delay` at a sender's uplink, and a dead cable | 1.11, 1.21 |
