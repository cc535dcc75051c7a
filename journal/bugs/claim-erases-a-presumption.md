# A lower claim erased what a start had presumed, so payments came twice

- **Found by.** Two independent testers (models), one on the core and one on the clients.
- **How it showed.** After a restore, a standby that got the lease during the refill was not told of a batch that the last collector had imported. And a Java reader that had said `needs_decision` imported those batches when it was merely started again.
- **Cause.** `HandedOver::add` dropped the presumption at any claim, since "a claim covers all that came before". The claim may be older than the presumption, or come from a collector that has lost its position.
- **Fix.** A claim from before the start no longer lowers it. And a grant to a collector with no stamp records the presumption as claimed, which nothing takes back.
- **Tests.** `RestoredStore.KeepsWhatItPresumesOfACollectorThatThenClaimsLess`, `TakesTheWordOfACollectorThatHasKeptItsPosition` and `TellsAStandbyOfABatchThatItHasYetToGetBackAndWhoseReceiptWasLost`.
- **Cost.** The Java client gives no stamp. So if a gateway restarts in a backlog, and such a collector takes a lease and stops in good order before that backlog's end, a *different* collector has the rest in doubt.
- **Wrong guess.** That no claim need ever lower it. A third tester (a model) restarted both gateways in a backlog, and a clean change of collector then had all of the sender's backlog in doubt.
