# Moving a held file into the inbox after a failed `rm -r` had the deleted files collected

- **Found by:** An independent tester (a model), on the fixes for held files. 0.3.2 does it too.
- **How it showed:** An `rm -r inbox/PEER` deleted three unread files and failed on a new one. An older held file was moved in 2 s later. The three were collected.
- **Cause:** Its number was low, so it counted as a file that the deleting had spared, which shows a reader.
- **Fix:** Held files that come into view once the deleting has begun do not count as spared.
- **Test:** `InboxGoes.AlmostAndAnOlderHeldFileIsThenMovedIntoIt`.
- **Cost:** None. One that is moved in between the listing and the first deletion, or just before a restart, [was fixed later](held-file-moved-in-before-the-deleting.md).
