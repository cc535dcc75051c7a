# A restart forgot a handover that neighbours had shown

- **Found by:** An independent tester (a model), on maps and keys.
- **How it showed:** A node refused the retired key's map at SIGHUP, and took it at its next start.
- **Cause:** Each way in which a map can come had to remember the check against the neighbours' root, and the start did not.
- **Fix:** `check_agrees` judges every map against both the map in use and that root. Two like faults went with it: an earlier version
  that the root could not follow dropped the root, and so did an `operator.pub` that could not be read for a moment.
- **Test:** `QuorumTest.AHandoverThatANeighbourShowedOutlastsARestart`, and the two tests after it.
- **Cost:** None.
