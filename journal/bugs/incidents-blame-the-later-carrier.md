# `incidents` pinned old evidence on the carrier that has the relay's id now

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Oak's `r1` was accused, and then replaced by one of elm's under the same id. Oak's export was empty, and `verify` printed the accusations as elm's.
- **Cause:** Both commands took the carrier from the newest map, though each accusation names its own version.
- **Fix:** The export fetches that version, selects by it, and includes its outsider's view, so that `verify` proves the carrier too. Without that view the carrier is left empty.
- **Test:** `IncidentsTest.EvidenceStaysWithTheCarrierOfItsTime` and `IncidentsTest.NoCarrierIsNamedWithoutTheMapOfThatTime`.
- **Cost:** The file has a second format, which earlier programs refuse, and a view for each version. A file of the first format names a carrier only for accusations under its one map. Earlier maps need a token with the `ledger` or `publish` scope.
