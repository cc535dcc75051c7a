# A gateway that stalled for over 10 s lost what its links held

- **Found by.** The project's own lab runs.
- **How it showed.** After a stall of 15 s, three uplinks had dropped 59 frames, and 17 generations were resent.
- **Causes.** Symbols count for 30 s, but a silent link closed after 10, and the last hop's queue shed after 10. And as the receiver worked through its backlog, each
  acknowledgement made the sender resend the next generation, which was about to land.
- **Fix.** Both limits are now the 30 s. A neighbour still stops counting as connected after 10 s, so readiness, `udp_blocked` and a gateway's isolation are as they were.
  Nothing is resent on a timeout within 100 ms of a landing.
- **Test.** `HardTimes.AGatewayThatStallsForFifteenSecondsLosesNoSymbols`, now on the real link's core too. `Connection.EndsAtBothEndsWhenEitherDirectionStaysDark` and
  `Queues.KeepWhatIsForAReceiverThatPausesForLonger` have the new limit on both sides, and so has the ideal link of virtual time.
- **Rerun.** With a gateway of `small` paused for 15 s in the lab, five links closed before, and none does now.
- **Cost.** A dead neighbour's link and queue keep their memory, and send five pings a second, for 20 s more.
