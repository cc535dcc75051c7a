# A lower claim erased what a start had presumed, so payments came twice

- **Found by.** Two independent testers (models), one on the core and one on the clients.
- **How it showed.** After a restore, a standby that got the lease during the refill was not told of a batch that the last collector had imported. And a Java reader that had said `needs_decision` imported those batches when it was merely started again.
- **Cause.** `HandedOver::add` dropped the presumption at any claim, since "a claim covers all that came before". The claim may be older than the presumption, or come from a collector that has lost its position.
- **Fix.** No claim lowers it.
- **Tests.** `RestoredStore.KeepsWhatItPresumesOfACollectorThatThenClaimsLess` and `TellsAStandbyOfABatchThatItHasYetToGetBackAndWhoseReceiptWasLost`.
- **Cost.** If a gateway restarts in a backlog, and its collector stops in good order before that backlog's end, a *different* collector has the rest in doubt.
- **Wrong guess.** To keep the presumption only against claims from before the start. That mended the first case alone.
