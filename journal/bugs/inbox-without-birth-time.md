# With no birth times, a removed inbox passed for an emptied one

- **Found by:** an independent tester (a model), as a lead from the code. A test then showed it.
- **Showed:** after `rm -r inbox/PEER`, the unread files were collected.
- **Cause:** a folder was known by its inode and birth time. NFS may give no such time, and a new folder is likely to get the old one's inode.
- **Fix:** there the identity has the file handle, which holds the inode's generation. And a collector that finds the folder missing records that before it
  makes a new one, which needs nothing of the file system.
- **Test:** `InboxGoes.AndIsMadeAgainByTheBankWhereFoldersHaveNoBirthTimes` and `WhereNothingTellsItFromTheOneThatTheCollectorMakes`. They hide the times and
  inodes of a local disk. No NFS server was used.
- **Cost:** none. With neither birth times nor handles, nothing shows a folder that the bank itself makes again at once with the same inode.
