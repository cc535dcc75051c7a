# `chmod -R` made a stale marker vouch for a half-written file

- **Found by:** an independent tester (a model), reading the hot folders of 0.3.0.
- **Showed:** in a test, a marker from before its file was written had that file taken, once both had a new mode.
- **Cause:** a marker was dated by its change time.
- **Fix:** it is dated by when it was made or last touched. Its change time counts only if the watch saw it come after the file.
- **Test:** `DropFolderTest.NotEvenAfterAChmodOfTheWholeFolder`, and `AnOldMarkerThatIsMovedInAfterItsFileVouchesForIt`.
- **Cost:** a marker that is older than its file, and is moved in unseen, must be touched. The file's notice says so.
