# Relays that spoil some answers could put off a refusal for ever

- **Found by.** `RareMap.ResendsDoNotStayBackedOffAfterTheRepair`, when another change reshuffled it. On its map, 21 of 60 runs had already been failing.
- **How it showed.** With no whole route, the session went between `degraded` and `peer_down` every 2 s, and accepted batches.
- **Cause.** Three relays spoilt most polls, so the peer seemed to go down and return. Each return excused the links into it, and the proof against a
  relay that dropped, which takes over 3 s, began again.
- **Fix.** A return excuses them only if the bank went unheard in every way. One that answered traces meanwhile was not down.
- **Test.** That one.
- **Cost.** None. About one run in ten on that map is still late, since the traces are spoilt too: see [the limits](../../docs/limits.md).
- **Still open.** `RareMap.RelaysThatPassSomeTestsDoNotPutOffARefusal` runs seeds up to the first that is late, and is expected to fail.
- **Not kept.** Also giving no excuse for an absence that ends at the next poll left 2 of 60. But a bank's own short pause could then count against its links.
