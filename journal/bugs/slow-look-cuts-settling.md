# Under `--settle`, a growing file was sent in pieces

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** a file that grew every 0.9 s arrived in parts under `--settle 2`, when a large file lay beside it.
- **Cause:** a look read the clock once, so a write that it saw after seconds of hashing was dated seconds too early.
- **Fix:** quiet time runs from after the file was seen to change until before it is next looked at.
- **Test:** `DropFolderTest.AWriteThatIsSeenLateInASlowLookHasItsWholeTimeToSettle`.
- **Cost:** None.
