# Steady traffic took 1.2 of the optimum's bytes, though its dollars held (partly open)

- **Found by:** An independent tester (a model), on the transport.
- **How it showed:** With four uplinks, eight dear cables and batches of 500 kB, `lab run` gave 1.18 in IP bytes and 1.04 in dollars, with no fault.
- **Cause:** Promise 5 is in both, and every choice weighed only dollars and frames. A plan that leaves out some uplinks has fewer frames, costs 1% more, and puts up to 17% more bytes on cheap links.
- **Fix:** The planner, mending and the sender multiply a plan's price by how far its link bytes are over 1.04 of the optimum's. Where dropping links passes that, the shape before it is rounded too.
- **The same mistake elsewhere:** A spill paid only its extra dollars out of the allowance. On longer routes at the same price, a backlog spilled without end, and took 1.59 of the optimum's bytes.
  It now pays the larger of its two premiums.
- **Test:** `LinkBytes.StayNearTheOptimumsThoughFewerLinksWouldCostAsFewDollars` and `Spilling.AddsFewBytesThoughALongerWayIsHardlyDearer`.
- **Cost:** More frames on such maps, and a longer wait for a backlog whose spill would take many more bytes.

One run of `tight` in five had been just over 1.15 in bytes and not in dollars, while some sessions had a backlog. Both causes fit that, but neither was traced in such a run.

At first the sender weighed generations of any size. That changed the plans of seed 11515 in `RandomAnswers.AreRightAndInTimeWhenRelaysFail`, which then gave one `202` 3.6 s after its cut broke. That answer was not traced.
Generations of under 15 kB are now left out, since their headers undo the saving.

## Still open

With three uplinks, six cables and one link cut, a second tester (a model) measured 1.17 to 1.18 in bytes, and 1.04 in dollars. Before this fix and that for sparse batches it was 1.14 to 1.15, so this case is worse.
A mended plan is weighed against its own rough optimum, and the surcharge on the cut link's two ends has already raised that from 7.2 link bytes to 8.2.

Three changes each took the test from 1.175 to 1.031: mending with no surcharge on relays, with a tenth of it, and no surcharge on a relay that has trouble with one neighbour only. The first also passed the protocol's other tests.
None was kept. That surcharge is what takes plans off an attacker's other links, and what its loss would cost the hostile close has not been measured.
`LinkBytes.StayNearTheOptimumsThoughOneLinkIsCut` is expected to fail.
