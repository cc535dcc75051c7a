# An `rm -r` that paused before the folder itself collected every unread file

- **Found by:** An independent tester (a model), on the clients.
- **How it showed:** `rm -ri inbox/PEER`, with 3 s over the last question, removed the folder. Its three unread files were collected, though the manual allows five seconds.
- **Cause:** Deletions that emptied the folder counted after one look, on the guess that its removal would follow at once.
- **Fix:** That rule is gone. They wait five looks, like any other.
- **Test:** `InboxGoes.OnlyAWhileAfterItsLastFileAndSoDoesThePrivateFolder`. `AFileThatIsShownInANewFolderAndRemovedAtOnce...` had asked for the early collection, and now refuses it.
- **Cost:** A reader that empties the inbox has its files collected four seconds later, or a minute later if it deletes one every few seconds. If the emptied folder is tidied away
  in that time, they are held.
