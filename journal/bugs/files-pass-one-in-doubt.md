# Later files passed one in doubt, which stayed failed though it was delivered

- **Found by:** independent testers (models), on the hot folders.
- **How it showed:** after an upgrade, a takeover or a restart of both gateways, tried files went to `failed` and later ones were delivered first. After a mended fork, delivered files stayed there with no receipt.
- **Cause:** the folders forgot a file once it was in `failed`, whether its fate was known or not.
- **Fix:** a file in doubt leaves a note of its number, id and hash. Later files wait while the note stands. The folders keep asking the gateway, and a receipt or a recorded drop ends the doubt. So does the bank, by moving the file. One that returns to the outbox with the same bytes gets its old number.
- **Tests:** `AnswerLost.NoFilePassesOneThatIsInDoubt`, `ANamesakeDoesNotTakeThePlaceOfAFileInDoubt`, `DiskLostAfterAFork.FilesInDoubtThatAreSentAgainHaveTheirOldPlaces` and `SendingFaults.AFileThatWasInDoubtIsFiledAsSentOnceItsForkIsMended`. Eight tests expected a later file to pass. They now expect it to wait, and then check what they did before.
- **Wrong guess:** to leave a fork's files in `sending` is less code, but the manual promises that they go to `failed`.
- **Cost:** a channel stops until someone acts, where it used to go on out of order. Files that 0.4.0 failed have no note, and hold nothing.

Another independent tester (a model) found three gaps in that fix:

| Gap | Fix | Test |
|---|---|---|
| A file that `failed` had named `NAME.2` went again under that name, and so twice | It gets its name back with its place | `AFileInDoubtGetsItsOwnNameBack` |
| Any namesake in the outbox kept the place | Only one with those bytes does | `ANamesakeInTheOutboxKeepsNoDoubtAlive` |
| The record of an earlier drop settled a later doubt | The position notes files that were already listed when first tried | `AnEarlierDropSettlesNoDoubtAboutALaterTry` |
