# A session that left the map hid and stranded its batches

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** only sessions in the map were opened.
- **Fix:** every book is opened, whatever the map says. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `MapChange.ARemovedSessionKeepsItsBatchesInSightAndDeliversThemWhenItReturns`.
