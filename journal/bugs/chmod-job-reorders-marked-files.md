# A `chmod -R` beside a busy writer reordered marked files

- **Found by:** an independent tester (a model), on the hot folders' latest fixes.
- **Showed:** of 3,000 marked files, with a `chmod -R` every 50 ms, three were out of order.
- **Cause:** if the folder changed during a listing, a marker that had changed too counted as absent, since it might be new. Later files passed its file.
- **Fix:** a marker that the watch saw come in time needs no such test. Any other keeps its file's place, and holds later files back for that look.
- **Test:** `DropFolderTest.NorOneWhoseMarkerGetsAChmodDuringABusyLook`.
- **Cost:** a look's delay, for markers that came unseen.
