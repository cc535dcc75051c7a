# Honest traffic under a thief's map could not be billed

- **Found by:** An independent tester (a model), on the undoing of a thief's map.
- **How it showed:** `bill` had 27 kB of 63 MB, and exited with 1. The gateway posted its page every 2 s.
- **Cause:** The page named the thief's bank, and both the coordinator and `bill` refused all of it.
- **Fix:** The coordinator keeps a page of another map. `bill` counts it as unverified, and names the bytes that crossed nodes which the map lacks.
- **Test:** `BillTest.CountsWhatItCanOfAPageUnderAThiefsMap`.
- **The tester's script still fails,** since it wants status 0. The bill now has the 63 MB, but lacks 8 kB of probes toward the thief's bank, and says so.
- **Another tester (a model)** showed that a bank which gets the thief's place gets those unverified bytes too, and a gap for the thief's own pages. A page named only places.
  It now has a fingerprint of each name, and `bill` treats a place with another name as one that the map lacks. It leaves out the other bank's own pages with a note. `BillTest.APageUnderAThiefsMapGivesNothingToTheBankThatHasThatPlaceNow` shows both.
  On real processes, 8 kB toward the thief's bank went to the newcomer before, and are now named as left out. It costs about 10 bytes of a page for each node, which earlier releases skip.
- **What is left:** Pages of earlier releases have no names, and look the same as those of an honest map that was lost, whose peers must keep theirs. `BillTest.NorOfAPageThatAnEarlierReleaseWrote` is the former test, and is expected to fail.
