# A damaged page of names that the start met left a gateway dead, and ready

- **Found by:** an independent tester (a model), on recovery.
- **Showed:** with a segment missing and one bad byte in a page of names, every read got `507` with no cause, while `/readyz` said 200.
- **Cause:** a lost segment makes the start read every page. The failure was latched before the store was there to hear of it.
- **Fix:** that survey forgets the failure. The store fails, and says why, when the page is needed.
- **Test:** `Damage.ToAPageOfNamesCostsNothingUntilItIsNeededThoughALostSegmentHasItRead`.
- **Cost:** none.
