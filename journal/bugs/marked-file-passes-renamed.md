# A marked file passed one that was renamed in before it

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** of 20,000 files, handed over by rename or by marker at random, a pair or more arrived out of order.
- **Cause:** a look had two cut-offs: one for renames, and a later one for markers.
- **Fix:** one place in the watch's order is the cut-off for both.
- **Test:** `DropFolderTest.AMarkedFilePassesNoneThatWasRenamedInAsTheLookBegan`.
- **Cost:** none.
