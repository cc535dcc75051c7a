# A closed last page hid a later run from `bill`

- **Found by:** The author of [the fix that caused it](removed-member-fails-bill.md), by reading.
- **How it showed:** A gateway stopped, started again that day, and never reached the coordinator. A `bill` that ended on that day was too low, with exit 0.
- **Cause:** A missing page showed only by the next one's number, or by a whole day without any. A closed page says nothing of what follows it.
- **Fix:** Each page says when it last found each peer sending or storing batches, and each member answering. `bill` names a bank or member that was found
  at work over five minutes after its last page closed. A peer whose clock is a minute out is not noted, since the times would not compare.
- **Test:** `BillTest.LacksThePageOfAGatewayThatStartedAgainTodayAndCannotPost`, `AndThatOfAMemberThoughTheOthersPost` and
  `CoordinatorTest.APageSaysWhenAPeerWasAtWorkUnlessItsClockIsOut`. The first was given the new field, which its peer's page now has.
- **Cost:** A new extension of the page, of about 7 bytes for each peer. Older readers skip it.
- **Still open:** A run that ends within those five minutes shows only by the bank's next page. `BillTest.AlsoIfThatRunWasShort` is expected to fail.
  So does a run that exchanges no batch, which costs only its probes.
- **Considered, and not built:** The peer's own clock reading would need no slack, but pages are dated by a calendar that ignores steps, so a step would fail a sound bill for good.
  Calling every last closed page incomplete would fail each bill that is run while a gateway is stopped. An exact fix would put the page's series and number in polls and heartbeats,
  beside the present rule for older peers.
- **Rejected:** Using the payload alone. It shows that a receiver ran, but the dear case is a sender.
