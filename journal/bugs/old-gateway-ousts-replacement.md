# A machine that came back stopped its replacement

**Found by** an independent tester (a model), on client histories under faults. A gateway was cut off until its links timed out, and was replaced. When its network
returned, the replacement said `displaced`, while the old process took batches that never left and denied ones with receipts.

**Cause.** Whoever greeted last counted as newer, and signed the other away. The peers had retired the old process, but they were too few witnesses to stop it.

**Fix.** An incarnation now begins with the time of the start, and a process signs only for a lower one. Two processes can no longer stop each other, so the count of witnesses is gone,
and one proof is enough. A relay refuses a lower incarnation while the higher answers, and fetches the proof from the higher. A peer refuses only an incarnation whose proof it has checked.

We had turned down a signed start time ([displaced-gateway.md](../displaced-gateway.md)). Its two faults go once the time only *orders* the two, and the proof still
names a live incarnation: nothing old can be replayed, and a clone with a slow clock is the one that stops.

**Test.** `Succession` in `tests/links/succession_test.cc` and `tests/protocol/succession_test.cc`.

**Cost.** A restart under a clock that reads before the last start waits about a second for its links.

## A replacement whose clock is behind

It counted as the older, and stopped when the old machine returned.

**Fix.** Each handshake already names the incarnation that the peer last spoke to. If at their first meeting that one started in the future, the gateway counts from its start, and redials.
The order stays total, so two processes still never stop each other. The old process does not answer in kind: it has met its peers, and its replacement's start is in its past.
Letting the lower sign for the higher would have let both stop.

**Test.** `Succession.NorDoesItStopAReplacementWhoseClockIsBehind`, `Incarnations.OnlyAFirstMeetingWithAStartInTheFutureMovesAProcesssOwn`, and on real processes
`test_a_machine_that_comes_back_stops_though_its_replacements_clock_is_behind`.

**Cost.** Such a start makes its links twice, and a bad peer can cause that once in a process's life. A start in the future, from a fast clock or a bad peer, passes on to later processes until time or a restart of the peers overtakes it.
Meanwhile a clone that is started beside a running gateway is the one that stops.

**What it cannot do.** If no peer remembers the old process, an empty disk has nothing but its clock.
