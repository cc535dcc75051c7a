# A machine that came back stopped its replacement

**Found by** an independent tester (a model), on client histories under faults. A gateway was cut off until its links timed out, and was replaced. When its network
returned, the replacement said `displaced`, while the old process took batches that never left and denied ones with receipts.

**Cause.** Whoever greeted last counted as newer, and signed the other away. The peers had retired the old process, but they were too few witnesses to stop it.

**Fix.** An incarnation now begins with the time of the start, and a process signs only for a lower one. Two processes can no longer stop each other, so the count of witnesses is gone,
and one proof is enough. A relay refuses a lower incarnation while the higher answers, and fetches the proof from the higher. A peer refuses only an incarnation whose proof it has checked.

We had turned down a signed start time ([displaced-gateway.md](../displaced-gateway.md)). Its two faults go once the time only *orders* the two, and the proof still
names a live incarnation: nothing old can be replayed, and a clone with a slow clock is the one that stops.

**Test.** `Succession` in `tests/links/succession_test.cc` and `tests/protocol/succession_test.cc`.

**Cost.** A restart under a clock that reads before the last start waits about a second for its links. A replacement with such a clock yields to the old process, if that returns.
That is open: `Succession.AMachineThatComesBackDoesNotStopAReplacementWhoseClockIsBehind` is expected to fail.

**Tried, and undone.** Each handshake names the incarnation that the peer last spoke to. A gateway that heard of a start in its own future took the next microsecond as its start, once, and redialled.
That passed the test, and the same case on real processes. An independent tester (a model) then showed that it was worse than the bug:

- One run under a fast clock handed its start on to every later process, so a replacement lost though both clocks were true.
- Two processes that heard of the same run got the same start. Their random bits then differed between links and peers, and both stopped.
- The first peer may remember an earlier process than the last, or none.

**Left to try.** Put the peer's present time in the signed handshake, and move to that only if the predecessor started before it. Draw the random bits once for a process.
A bad peer could still set that time, so it needs several that agree.

**Weighed, and not built.** Both of these leave the choice to one of the two processes, so that they cannot both stop.

- The higher one yields if it was cut off and then meets an incarnation that it has never heard of. But nothing proves that this one is alive, so a relay or a peer could
  name a dead one after any outage, and leave the bank with no gateway.
- They compare their uptimes, in a challenge and an answer that both sign. That needs no wall clock, but new messages at relays and peers. One of an earlier release that has
  checked the old process's proof refuses the replacement for good, so it would be safe only once all have upgraded.
