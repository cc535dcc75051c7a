# Another file in `done` collected an unread batch of the same number

- **Found by:** an independent tester (a model), on real hot folders with the defaults.
- **Showed:** an importer left `SEQ-NAME.log` in `done/PEER`, and removed the file that it could not import. The batch was collected, and nothing said that it had vanished.
  Another peer's file in the wrong folder does the same, since every peer's numbers start at 1.
- **Cause:** the cursor has only numbers, so a file in `done` was known by its number alone.
- **Fix:** the names of each group of files are kept in the private folder until none of them is unread. A file in `done` counts only under its own name.
  Files that 0.3.3 showed have no such record, and still go by number.
- **Cost:** one more small file for each group of up to 512, synced with them.
- **Not built:** asking the gateway for the name, since a restored gateway may not list a batch until it hears that it is collected. Names in the cursor, which is rewritten whole for each group.
- **Since replaced:** a file in `done` must have the name and bytes that the gateway lists, so one that 0.3.3 showed no longer goes by number. `InboxGoes.NeverAndNorDoesOneForAFileThatTheLastReleaseShowed` shows that.
- **Test:** `InboxGoes.NeverAndNoOtherFileInDoneStandsForOneThatVanished`.
