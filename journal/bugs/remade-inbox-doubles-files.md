# A reader that kept removing and making `inbox/PEER` got files twice

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** with a poll of 5 ms, one of the first two files came again, though the folders ran throughout.
- **Cause:** files were renamed into a folder that had been made since the watch was set, so their removal went unseen.
- **Fix:** such files are [held](tidy-doubles-read-files.md), and never shown again. The watch is also renewed on either side of each move, so that holding is rare.
- **Test:** `InboxGoes.AndIsMadeAgainBetweenTwoFilesAndNoneThatWasMovedAwayIsHeld`.
- **Cost:** two system calls a file.
