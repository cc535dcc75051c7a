# A `chmod` made a done file vanish, and it or a long name stopped an outbox

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** a `chmod` during a hash got a file in `done` renamed as a stray. In an outbox it stopped every file, with no notice. So did a name too long to have a marker.
- **Cause:** a hash failed if the change time moved. In `done` any failure meant other bytes, and in an outbox one file's error ended the whole look.
- **Fix:** only a write fails a hash. A comparison that fails is an error: status names it, and the next look tries again. In an outbox, a fault that a second look meets holds only its file, with a notice. A failed hash no longer fails a sent file or calls one withdrawn.
- **Test:** `InboxGoes.NeverAndADoneFileThatCannotBeCheckedIsCheckedAgain`, `DropFolderTest.AJobThatKeepsSettingModesHoldsBackNothing` and `AFileThatCannotBeCheckedKeepsItsPlaceForOneLookAndThenHoldsBackNoOther`.
- **Cost:** Such a file delays the others once, by a second. A hash misses a write that keeps the size and puts the time back, but the gateway refuses bytes that do not match it.
