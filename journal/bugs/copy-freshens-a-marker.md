# A copy of the outbox made a stale marker look fresh

- **Found by:** a model that read the manual's limits.
- **Showed:** it was listed as a limit, and a test showed half a file sent.
- **Cause:** a copy that keeps no dates gives the marker a later one than its file.
- **Fix:** the private folder notes which folder the outbox is. If that has changed, the markers that came with it and kept no dates count only once they are touched.
- **Test:** `SendingFaults.AMarkerInACopyOfTheOutboxThatKeptNoDatesCountsOnlyOnceItIsTouched`.
- **Cost:** after such a copy, sound markers wait for a touch too. A file and a marker that are copied into an outbox that stays, or into a new root, are exactly what a writer leaves whose marker follows a failed copy. That risk stays.
