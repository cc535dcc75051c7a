# An archive that dates everything 1970 stranded files whose markers came first

- **Found by:** an independent tester (a model), on the hot folders' latest fixes.
- **Showed:** of 40 marked files from `tar --mtime=@0`, 22 waited for a fresh marker. 0.3.1 sent them.
- **Cause:** [that date](interrupted-rsync-sends-half-file.md) was taken for an interrupted `rsync`'s, whatever had brought the file.
- **Fix:** rsync renames its half file in, and `tar` writes in place. A marker of 1970 vouches for a file of 1970 if the watch saw the marker come and the file written in place,
  unless [its size is that of a cut copy](cut-copy-passes-for-whole.md).
- **Test:** `DropFolderTest.SoMayOneWithNoDatesThatIsSeenToBeUnpacked`. A real `rsync -aP` that is interrupted beside such a marker still sends nothing, with `--inplace` too.
- **Cost:** none.
- **Open, with no fix possible:** if `folders` is stopped, the disk is the same as after an interrupted `rsync -aP` beside an earlier archive's marker, which must not be sent.
  `OrOneThatIsUnpackedUnseen` is expected to fail. It sets up what `OneWithNoDatesMustBringItAfter` holds back.
- **Closed since:** A file now needs its checksum: see [explicit hot folders](../explicit-hot-folders.md). The test is `tests/api/broken_copies_test.py`.
