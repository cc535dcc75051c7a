# A member that reached no relay kept its shards

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** one member lost its way to the relays but not the bank's own network. Its sessions answered `422` until it was
  killed.
- **Cause:** the choice of owners knew nothing of links.
- **Fix:** a member with no link for 3 s comes last in every shard's order, so the usual moves in a calm take its shards away. A
  change of health ends the calm, so an outage of all the relays moves nothing.
- **Test:** `Ailing.AMemberThatReachesNoRelayOwnsNothingAndKeepsItsCopies` and
  `Ailing.NothingMovesWhenAllLoseTheirRelaysOrFillTheirDisks`.
- **Cost:** receipts return after about 16 s, most of it for the links to time out.
- **Since:** [owner-keeps-shard-without-relays.md](owner-keeps-shard-without-relays.md) shortened that, and covers a member that reaches too few.
