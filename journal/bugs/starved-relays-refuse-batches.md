# Honest relays that were starved gave wrong `422`s

- **Found by.** The developer (a model), in loaded reruns of `mesh_bystander` under the sanitizers: about 15 of 48 at a load of 290.
- **How it showed.** With no fault in the mesh, sessions went in and out of `infeasible`. It repeats with that workload on one core, with the relays at
  nice 12 to 19 beside 1 to 8 busy loops. Each relay then runs for one time slice every 1 to 3 s.
- **Cause.** A link that acknowledged nothing for 1.1 s was proved to be out, however often it had just come back. And a refusal stood while tests failed
  on enough links, which for relays that run by turns is always.
- **Fix.** A link that comes back from a stall pings until the neighbour has run steadily. If it stalls again first, the hop tells traces that it is starved. Such
  a silence proves nothing for 20 s, and keeps up no refusal. For the first stall, a new batch waits for its answer until the silence was found 2.2 s ago.
- **Test.** `StarvedRelays.*`. Two of the three fail without the fix, and the third guards the 3 s for relays that are paused repeatedly. Of 12 runs on real processes as
  above, 9 refused wrongly before, with 1,930 refusals. With it, 1 did, with 114, in a first gap of over 6 s. Two earlier forms of the fix gave 1 and 2 of 12.
  The sanitizer runs at a load of 290 were not repeated.
- **Cost.** A `422` for silent relays comes after about 2.6 s and not 1.7 s. The state is no later. Starved relays that then stop are refused after 20 s, and a bad relay can put
  off the proof against its own next link by as much. A hop's report has a new extension, which 0.3.1 skips.
- **Wrong guess.** To ask for 0.4 s of steady answers after any stall. In 3 of 2,200 simulator seeds a relay was paused again within that time, and its refusal was late.
  A time slice is a few milliseconds, so it is now 30 ms at first, and grows with each further stall. Letting it grow to 6 s, and taking a slow path for a stall, left 1 of 2,500.

## What can be told apart, and what cannot

| The neighbour | Shows as | Refused |
|---|---|---|
| Is killed, and its machine runs | A closed port | At once |
| Stalls for under 2.5 s | An answer before any batch was refused | Never |
| Runs by fits and starts | A stall that follows another at once | Only after a gap of 20 s |
| Was prompt, and then gets no time for over 2.5 s | Nothing at all, like one that is paused or cut off | Until it has run and stalled again |

The last row stays open, and no fix is possible while a paused relay must be refused in 3 s: up to that moment both have sent the very same packets.
`StarvedRelay.AFirstGapOfFourSecondsRefusesNoBatch` is expected to fail. The third row has the opposite fault, since a starved relay that stops looks like one in a
longer gap. That costs time and holds batches, so it was chosen over a wrong refusal: `StarvedRelay.OnesThatThenStopAreRefusedInTime` is expected to fail.

The `far` workload's failures on a busy machine are not this bug. Their reports have no `422`, only receipts that came after the trial's 30 s.

**Closed** by [the third answer](../not-known-yet.md), which gave up the refusal in 3 s. The tracking of starved relays is gone. `StarvedRelay.AFirstGapOfTenSecondsRefusesNoBatch` passes.
