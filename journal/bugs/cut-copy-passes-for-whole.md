# A copy that brought the marker first, and was cut short, had half its file delivered

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** `sftp put -p` got SIGINT, and `tar` a write error. The peer got 1.5 MB and 1 MB of 4, with receipts, even under `--require-ready`.
- **Cause:** both give what they have written the source's date. For [a marker that is a copy too](tar-strands-marked-files.md), the two dates decided alone.
- **Fix, in part:** they make the same calls as for a whole file, so only the size can tell. Their buffers and a full disk end at a multiple of 512 bytes. A marker that came
  before such a file does not vouch for it. If both came unseen, that is a marker whose last change is before the file's birth, or in that tick if the file has over 64 KiB, and changed later or has the higher inode.
- **Test:** `CopyIsCutShort.AMarkerThatCameFirstDoesNotVouchForIt` and `NorIfBothCameUnseen`. The first case now sends nothing, and both files once they are whole.
- **Cost:** a whole file of such a size, an empty one too, waits with a notice if its marker came first. So can one of over 64 KiB that came unseen in one tick with its marker after it, and has the higher inode or alone gets a `chmod`. `ButAWholeFileOfWholeBlocksIsNotTakenForOne` is expected to fail.
- **Open:** a cut at another size, as with `sftp -B 1000`, is still sent. `NorIfItEndsWithinABlock` is expected to fail. To trust no marker that came first would
  end that, but it was so once, and a plain `tar` stranded five files of 20. So can a half file be that came unseen, or waited across a restart, if it was begun in its marker's tick and is small or has the lower inode, or its marker has had a `chmod`.
- **Open, with no fix possible:** `tar` goes on after a write error, and may bring the marker after the half file. So may a second run. The disk is then the same as for a whole file of that size.
  `AndGoesOnToBringTheMarker` is expected to fail.
- **Wrong guesses,** all shown by an independent tester (a model), and in no release: the manual advised `tar --sort=name`, which is that very order. And equal births counted as marker first, so after a `chmod`
  whole files waited whose markers had come last. `ButOneThatCameLastDoesThoughTheFilesModeThenChanged` guards against that.
  Then every tie counted as marker last, and a restart sent seven of eight half files that had waited: `NorIfTheFileWasBegunInItsMarkersTick`.
- **Kept, though it made a stall:** with that last rule, a sorted `tar` and a `chmod` during a stop left 18 of 20 whole files of 100 KiB waiting. Without it half files are sent, which is worse.
  `AndSoForLargerFiles` is expected to fail. Deciding by the inodes alone was not tried.
- **Closed since:** A file now needs its checksum: see [explicit hot folders](../explicit-hot-folders.md). The test is `tests/api/broken_copies_test.py`.
