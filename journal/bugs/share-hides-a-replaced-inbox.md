# On sshfs, `--collect removed` collected the files of an inbox that was replaced

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** the server's staff moved the inbox aside and made it anew. All five unread files were collected.
- **Cause:** sshfs makes up a folder's inode and handle from its path, and has no time of birth.
- **Fix:** where a folder has no lasting identity, that rule keeps an empty hidden folder with a random name in the inbox. It is found by a listing, as the files are, since the share caches single names apart.
- **Test:** `InboxGoes.WhereNothingButItsTagTellsItFromOneThatTheBankMakes`.
- **Cost:** one hidden name, and one more listing for each look, on such file systems alone. Refusing the rule there would have stopped banks that use it.
