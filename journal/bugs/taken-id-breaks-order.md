# A waiting file was overtaken, if another program took its id

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** `EOD.csv` waited on `429` while `send` sent another `EOD.csv`. The hot folder's file then arrived behind its trailer.
- **Cause:** a refused file was not looked up again. It got `409`, and its successor's `After` was met by the other batch.
- **Fix:** every file is looked up just before each offer. The other program would now have to take the id between that lookup and the upload.
- **Test:** `SendingFaults.AWaitingFileKeepsItsPlaceThoughAnotherProgramTakesItsId`.
- **Cost:** two lookups for each retry.
