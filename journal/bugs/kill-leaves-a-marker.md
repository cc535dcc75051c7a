# A kill left a marker that sent a later, unmarked file

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** under `--require-ready`, for a later file that had an older date.
- **Cause:** the marker is removed after its file has moved. [A start used to finish that](ready-marker-eaten.md), until the code was deleted with its test.
- **Fix:** a start removes the marker of each file in `sending`, unless it has changed since that file was taken.
- **Test:** `SendingFaults.AMarkerThatAKillLeftBehindIsRemoved`.
- **Cost:** none.
