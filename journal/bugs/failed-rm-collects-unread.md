# An `rm -r` that failed on a new file collected the unread files

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a file arrived during a mistaken `rm -r inbox/PEER`, which then failed with "Directory not empty". The unread files that it had deleted were
  collected, and expired a day later.
- **Cause:** only the loss of the folder told an `rm -r` from a reader. On disk, this one is a reader that has deleted all that it listed.
- **Fix:** a reader opens its files, or gives them another name. Up to 32 unopened files in each inbox have a one-shot watch, set before they come into view,
  whose first event is either an open or the loss of the last link. Deletions are held, as if the folder had gone, if one such file was lost, no older
  file is left, and a new one came from two looks before the deleting until its end. The whole run is held, since a backup may have opened the others.
- **Test:** `InboxGoes.AlmostButANewFileKeepsItInPlace`, `AlmostWheneverThatFileComesAndThoughABackupHasOpenedSome`, and the `NeverAnd...` tests for readers.
- **Second fix:** a tester showed that a backlog had no watch left once its first 32 files were read, or after a restart. Each look now fills up to 64 watches with
  the newest files that were not seen to be opened, and whose access time shows no read. `AlmostAfterARestartOrWhileAReaderIsPartWayThroughABacklog` shows it.
- **Cost:** 64 inotify watches for each peer. A program that deletes some files unopened while others arrive cannot be told from an `rm -r` beside a reader.
  It gets copies in `held/`, and nothing more is collected until they are removed. Under `noatime`, so can a reader that read a file before a restart and deletes it after.
- **What no fix can tell:** with no event, the disk alone is left. So the files are still collected if the process is stopped or dies before it has counted
  the deletions, if `rm` runs on another machine, or if every file had been opened.
- **Still open:** the case of a stopped process, which `InboxGoes.AlmostWhileNoCollectorRunsAndNoUnreadFileIsCollected` shows and is expected to fail. No exact fix is possible while a
  deletion means collection: a deleted file takes its access time with it, so `rm` and a reader leave the same disk. A cautious fix is possible, and was not tried. It would hold every file
  that went unseen and was not known to have been opened. A bank that reads while `folders` is stopped would then get copies in `held/` of files that it has imported.
- **Options that lost:** pausing arrivals leaves the time between the listing and the first deletion. A hidden file would be imported by programs that list
  the folder. Opens seen on the folder's watch miss a reader that links and unlinks, as an SFTP server does. Holding every file that is deleted unopened
  would take away the plain way to discard one.
