# `GET /v1/inbox` listed collected batches as uncollected

- **Found by:** an independent tester (a model), as a lead about displaced processes. A developer (a model) then met it after a plain restore.
- **Showed:** a receiver that was restored from a backup offered a batch that its bank had collected, until it met the sender. So did a machine with no links, which may have been replaced.
  A collector that keeps no position of its own would process that batch twice.
- **Cause:** for a peer that `after` leaves out, the list began at the disk's own mark. Only `GET /v1/inbox/PEER/collected` waited for the sender to confirm that.
- **Fix:** both take the mark from one place, which also refuses while the gateway has no link. A waiting poll is woken when that changes, and answers `displaced` if the process is.
- **Test:** `test_a_replaced_machine_is_sure_of_nothing_until_it_has_met_the_sender` and `test_an_isolated_gateway_serves_what_it_has_and_denies_nothing`, in `tests/api`.
- **Cost:** with no link, or after a start until the sender is heard, a peer's batches show only to a client that gives its position. `receive` and the hot folders do not start while there is no link.
  A collection that has not reached the sender is still lost with the disk that took it.
