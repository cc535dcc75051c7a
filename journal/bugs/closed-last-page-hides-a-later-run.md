# A closed last page hid a later run from `bill`

- **Found by:** The author of [the fix that caused it](removed-member-fails-bill.md), by reading.
- **How it showed:** A gateway stopped, started again that day, and never reached the coordinator. A `bill` that ended on that day was too low, with exit 0.
- **Cause:** A missing page showed only by the next one's number, or by a whole day without any. A closed page says nothing of what follows it.
- **Fix:** Each page says when it last found each peer sending or storing batches, and each member answering. `bill` names a bank or member that was found
  at work over five minutes after its last page closed. A peer whose clock is a minute out is not noted, since the times would not compare.
- **Test:** `BillTest.LacksThePageOfAGatewayThatStartedAgainTodayAndCannotPost`, `AndThatOfAMemberThoughTheOthersPost` and
  `CoordinatorTest.APageSaysWhenAPeerWasAtWorkUnlessItsClockIsOut`. The first was given the new field, which its peer's page now has.
- **Cost:** A new extension of the page, of about 7 bytes for each peer. Older readers skip it.
- **A short run:** One that ended within those five minutes still went unseen. A lone gateway's handshake already holds the microsecond of its start, so each page
  now names its own run's start, and those of the peers at work. Both are by the one bank's clock, and need no slack. `BillTest.AlsoIfThatRunWasShort` was given the new
  fields, and `test_a_bill_lacks_a_short_run_that_never_reached_the_coordinator` fails on 0.3.2. That costs about 10 more bytes for each peer.
- **A member's short run:** Its incarnations are random, but its heartbeats already carry a random number for each start. A page now has the last that each member answered with,
  and `bill` names a member whose last heard start has no page. `BillTest.AlsoIfTheShortRunWasAMembers` was given the new field, and
  `test_a_bill_lacks_a_members_short_run_that_never_reached_the_coordinator` fails on 0.3.2. That costs 9 bytes for each member. An idle member that crashes within 30 s
  of a start and never returns is named too, though only its probes are missing.
- **That caused:** [a false alarm for an idle member](idle-members-run-called-missing.md). [One case was left](members-run-forgotten-on-an-empty-disk.md).
- **Limit:** A lone gateway's run that exchanges no batch goes unseen, and costs only its probes.
- **Considered, and not built:** The peer's own clock reading would need no slack, but pages are dated by a calendar that ignores steps, so a step would fail a sound bill for good.
  Calling every last closed page incomplete would fail each bill that is run while a gateway is stopped.
- **Rejected:** Using the payload alone. It shows that a receiver ran, but the dear case is a sender.
