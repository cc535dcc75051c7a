# Read files came again if their emptied folder was tidied away

**Found by** an independent tester (a model), on the clients.

**How it showed.** A job moved each file out of `inbox/PEER`, and then removed the empty folder. Every file came again
at each turn, and none was collected.

**Cause.** A new folder was taken to mean that every absent file had been lost unread. A file that was shown in the new
folder and removed at once came again too, since the change was noticed only later.

**Fix.** The collector notices a new folder before it shows anything there. While it runs, inotify tells it which files
were moved away, or opened and then deleted, and those count as removed. **It is still open when the process was stopped
meanwhile, or the job runs on another machine over NFS.** The disk then looks exactly as it does after `rm -r` of unread
files, and a second copy under the same number is the lesser harm. Three other ways were rejected. A hidden file that
keeps the folder from being empty would be imported by programs that list it. A hard link would show a move or a read
afterwards, but `gunzip` refuses a file with two links, and `noatime` hides the read. Counting all as removed would lose
unread files.

**Test.** `tests/bank/collector_faults_test.cc`: `FilesThatWereMovedOrReadDoNotComeAgain...` and
`AFileThatIsShownInANewFolder...`. `NorDoThoseThatWentWithTheirFolderWhileNoCollectorRan` is expected to fail.

**Cost.** A file that any program opened, such as a virus scanner, counts as read if it is then deleted with its folder.
