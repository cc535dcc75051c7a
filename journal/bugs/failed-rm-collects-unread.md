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
- **Third fix, for a stop:** what the process had seen died with it. The cursor now has the suspicion, saved at each look and before each new file is shown: that a file
  went unopened, or that a new one is coming beside files that no reader is at. No file comes while the process is stopped, so only the last two looks' arrivals
  can make an `rm -r` fail. After the second kind, the next run holds what is gone if only such arrivals are left, and no reader takes them
  within five looks. Without that wait, 5 of 131 kills beside readers that move files ended in a needless hold. With it, none of 313 did, beside readers that move or delete.
  Holding everything that went during a stop would have stalled collection at every restart beside a reader.
- **And for a backup:** an open counts as a read for 300 to 600 looks, and then the file is watched again. Access times count only for the first 300 looks of a run.
- **Their tests:** `AlmostWhileNoCollectorRunsAndNoUnreadFileIsCollected`, `AlmostAndTheCollectorStopsBeforeItHasCounted...` and `AlmostThoughABackupOpenedEveryFileAWhileAgo`.
  `NeverAndReadersThatWorkWhileNoCollectorRunsHaveNoneHeld` guards the readers. `NeverAndAReaderThatNeverRests...` had been given two idle looks to pass the first fix.
  They are out again: a run that is still deleting has not failed.
- **Their cost:** one more write of the cursor after files come beside unread ones. Two more readers get copies in `held/`: one that works while the process is stopped, within two looks
  of an arrival, and then rests for five looks just before the newest files, and one that empties the folder, as a file comes, over five minutes after it read them.
- **Still open,** each with a test that is expected to fail: every file was opened just before (`AlmostThoughABackupHasJustOpenedEveryFile`), `rm` runs on another machine
  (`AlmostThoughNoWatchSeesIt`), or the process stops before it has seen a deletion and a reader is at work too (`AlmostWhileNoCollectorRunsThoughAReaderThenTakesTheNewFile`).
  A failed `rmdir` leaves no trace, so each makes the same events and the same disk as a plain reader. Holding them would hold that reader's files whenever a new one comes.
- **Built, and not kept:** two designs that tell on disk alone. Each ran on real processes, against readers and a real `rm -ri` that a new file made fail.

  | | A hidden folder in `inbox/PEER`, which `rm -r` removes and a reader leaves | A second link to each file, which keeps its access time |
  |---|---|---|
  | The process is killed before or after the deleting | Held | Held |
  | `tar` had just read every file | Held | Collected |
  | Readers by shell glob and `find -type f` | Work | Work |
  | A reader that opens all that `os.listdir` gives | Dies on the hidden name, which sorts first, and imports nothing | Works |
  | `mv`, then `gunzip` | Works | "has 1 other link -- file ignored" |

  The hidden folder is the one that would close all three cases, and it needs no watch on files. But the manual has always said that `inbox/PEER` holds the peer's batches, and
  an independent tester's reader died on it too. Every such program would stop at the upgrade, on plain use, to guard against a mistaken command that needs two coincidences,
  reports its own failure, and leaves a day to read the batches over HTTP. It suits a release that may change the folders' layout.
- **Also built, and undone:** one small rule for each open case. Each made its own test pass, and held a plain reader's files in the unit tests.

  | Case | Rule | Who gets copies in `held/` |
  |---|---|---|
  | A backup has just opened every file | An open does not count as a read | Every reader that reads and deletes while files come: `NeverAndReadersThatEmptyItWhileFilesCome...` and six more tests fail |
  | No watch sees it | A file that goes unwatched counts as lost unread | Readers that work during a stop, and so any over NFS: `NeverAndNorHasOneThatIsPartWayThroughThem...` and three more fail |
  | A stop, and a reader takes the new file | After a stop just behind an arrival, an inbox that was emptied is held | A reader that empties it during a restart: `NeverAndReadersThatWorkWhileNoCollectorRuns...` fails |

- **One rule for the whole class** was sought again, on paper. In each open case a reader that follows the manual makes the same events and disk, so no rule can tell them afterwards.
  One would have to keep the `rm -r` from failing, and both ways break readers. If no file comes into a folder that is not empty, one unread file stops all later ones, and an hourly
  reader gets one group an hour. If each arrival swaps in a new folder, every program that has the old one open, watched or mounted goes blind.
- **Options that lost:** pausing arrivals leaves the time between the listing and the first deletion. A hidden file would be imported by programs that list
  the folder. Opens seen on the folder's watch miss a reader that links and unlinks, as an SFTP server does. Holding every file that is deleted unopened
  would take away the plain way to discard one.
- **Closed since:** Deleting no longer collects: see [explicit hot folders](../explicit-hot-folders.md). Its tests gave way to `InboxGoes.BitByBitWithAnyOtherFolderAmongArrivalsReadsAndRestarts`.
