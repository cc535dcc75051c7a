# A copy that brought the marker first, and was cut short, had half its file delivered

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** `sftp put -p` got SIGINT, and `tar` a write error. The peer got 1.5 MB and 1 MB of 4, with receipts, even under `--require-ready`.
- **Cause:** both give what they have written the source's date. For [a marker that is a copy too](tar-strands-marked-files.md), the two dates decided alone.
- **Fix, in part:** they make the same calls as for a whole file, so only the size can tell. Their buffers and a full disk end at a multiple of 512 bytes. A marker that came
  before such a file does not vouch for it. If both came unseen, their births give the order.
- **Test:** `CopyIsCutShort.AMarkerThatCameFirstDoesNotVouchForIt` and `NorIfBothCameUnseen`. The first case now sends nothing, and both files once they are whole.
- **Cost:** a whole file of such a size, an empty one too, waits with a notice if its marker came first. `ButAWholeFileOfWholeBlocksIsNotTakenForOne` is expected to fail.
- **Open:** a cut at another size, as with `sftp -B 1000`, is still sent. `NorIfItEndsWithinABlock` is expected to fail. To trust no marker that came first would
  end that, but it was so once, and a plain `tar` stranded five files of 20. No rule helps if the copy goes on, or is run again, and brings the marker after the half file: that is the writer's word.
