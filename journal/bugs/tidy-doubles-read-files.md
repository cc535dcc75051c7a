# Read files came again if their emptied folder was tidied away

**Found by** an independent tester (a model), on the clients.

**How it showed.** A job moved each file out of `inbox/PEER`, and then removed the empty folder. Every file came again
at each turn, and none was collected.

**Cause.** A new folder was taken to mean that every absent file had been lost unread. A file that was shown in the new
folder and removed at once came again too, since the change was noticed only later.

**Fix.** One rule: a file that leaves a folder which stays was taken, and one that goes with its folder is held. It is
fetched again into `held/`, status says so, and it stays uncollected until the bank removes it from there. The disk
looks the same after `rm -r` of unread files as after a tidy of read ones, so either guess loses or doubles. The watch
only spares the files that it saw moved out, and forgets a number that comes back, as after a fork.

A slow `rm -r` had its first files collected before the folder went. Deletions now count once none has followed for
five looks, or after 60 looks. An empty folder [once needed only one](rm-that-pauses-before-the-folder.md).

**Wrong guesses.** The first fix showed the absent files again, unless inotify had seen them moved, or opened and
deleted. That doubled them when the process was stopped, over NFS, and for a reader that links and unlinks. It lost
unread files that a backup or a virus scanner had opened. A hidden file that keeps the folder from being empty would be
imported by programs that list it. A hard link would show a move afterwards, but `gunzip` refuses a file with two
links. Counting all as taken while the cursor survives would lose unread files to `rm -r`.

**Test.** `InboxGoes.*` in `tests/bank/collector_faults_test.cc`, and `AFileThatIsShownInANewFolder...`.

**Cost.** A job that deletes its files and then their folder leaves copies in `held/`, and nothing more is collected
until someone removes them. A reader that deletes without a rest has its files collected a minute or two late, so a lost
machine hands that many over again. An `rm -r` that stalls for five looks, or never gets to remove the folder, is the same
on disk as a reader, and counts as one.

An `rm -r` that a new file keeps from removing the folder has [its own entry](failed-rm-collects-unread.md).
