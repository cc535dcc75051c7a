# One retired key took the map back from the quorum

- **Found by:** An independent tester (a model), on maps and keys.
- **How it showed:** A map kept the true handover, and listed a second one, back to the retired key, that nobody had signed.
  Every role whose `operator.pub` still had that key took it. It enrolled another key as a bank, and the quorum's next maps were refused.
- **Cause:** `check_authority` checked the handovers only if the reader's own keys had not signed the map.
- **Fix:** Every handover is checked against the quorum before it and its own, whoever reads, and also before anyone signs the next version.
  The same key had a second way in. A root does not cover the handovers, and a map with the root in use was taken unchecked at a start. It must now keep them too.
- **Test:** `QuorumTest.ARetiredKeyCannotHandTheMapBackToItself`, `ARetiredKeyCannotStripTheHandoversFromTheMapInUse`, and `QuorumModelTest`, which compares random chains with a plain model.
- **Cost:** A reader with a new `operator.pub` now checks each earlier handover's signatures, as one with an old file always did.
