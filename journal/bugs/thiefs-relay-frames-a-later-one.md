# Evidence against a thief's relay stopped `incidents export`, and then framed another

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** After the thief's map was undone, the export failed for the whole period. Once a new relay had the same place, the evidence bore its name.
- **Cause:** An accusation names places, which only the undoing of a thief's map gives away again.
- **Fix:** It also has a fingerprint of their names. The export leaves out what the newest map does not vouch for, and says so.
- **Test:** `IncidentsTest.NoRelayAnswersForAThiefsThatHadItsPlace`.
- **Cost:** 10 bytes of an accusation, which 0.4.0 skips. One that 0.4.0 signed has no fingerprint, and is still read by its places.
