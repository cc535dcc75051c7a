# Relays that spoil some answers could put off a refusal for ever

- **Found by.** `RareMap.ResendsDoNotStayBackedOffAfterTheRepair`, when another change reshuffled it. On its map, 21 of 60 runs had already been failing.
- **How it showed.** With no whole route, the session went between `degraded` and `peer_down` every 2 s, and accepted batches.
- **Cause.** Three relays spoilt most polls, so the peer seemed to go down and return. Each return excused the links into it, and the proof against a
  relay that dropped, which takes over 3 s, began again.
- **Fix.** A return excuses them only if the bank went unheard in every way. One that answered traces meanwhile was not down.
- **Test.** That one.
- **Second fix.** That left 10 of 60 runs unrefused after 23 s, since traces are spoilt too and the bank still went unheard for a second now and then. But the dropper's own word was that the
  bank acknowledged all along, so it was not down. Such a link, which had failed while the bank was heard, now keeps its proof. That counts again once the link fails 0.9 s after the return.
  None of 240 runs is left. `RareMap.RelaysThatPassSomeTestsDoNotPutOffARefusal` fails without this.
- **Cost.** Such a link waits for its next test after the bank's return, and is not opened at once.
- **Still open.** The refusal can take over the 6 s that a dropper alone needs. The proof against it begins only when the bank is heard, and flippers let that happen by chance.
  `RareMap.NorDoTheyPutItOffBeyondSixSeconds` is expected to fail.
- **Not kept.** Also giving no excuse for an absence that ends at the next poll left 2 of 60. But a bank's own short pause could then count against its links.

**Closed** by [the third answer](../not-known-yet.md). All 60 variants now turn batches away within 3 s, or show the peer as down: `RareMap.RelaysThatPassSomeTestsPutOffNeitherAnswer`.
