# A carrier that took over a dead relay's id was still blamed for it

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** The dashboard's history gave the new carrier for the old accusations. A minute later the gateways signed the old failure again under the new map. [An earlier fix](incidents-blame-the-later-carrier.md) had mended only the export.
- **Cause:** The history was by relay alone, and a link's failure outlives the map.
- **Fix:** The history keeps the carrier of the accusation's own map, and starts again with another. A gateway signs no failure that began before the carrier changed.
- **Test:** `IncidentsTest.TheDashboardsHistoryStaysWithTheCarrierOfItsTime` and `AFailureThatBeganBeforeIsNotSignedAgainstTheNextCarrier`.
- **Cost:** A coordinator reads an earlier map for the accusations that name it. A failure that goes on unbroken under the new carrier is shown live, but not signed.
- **Tried and undone:** Forgetting the links' records at such a map. They also hold the neighbours' reports, which come only with a change, so a broken cut could have looked sound.
- **A first form forgot the carrier at a restart,** since it knew only the newest map. Another independent tester (a model) found that.
