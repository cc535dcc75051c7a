# An upgrade sent a half rewritten file

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** a file that 0.3.3 had taken was written through another link, and 0.4.0 delivered it.
- **Cause:** it had no checksum, and 0.3.3's note of its size and time was ignored. A checksum that could not be read also passed for a matching one.
- **Fix:** the note is read. A file with neither must keep the bytes that it was first read with. One whose checksum cannot be read waits.
- **Test:** `SendingFaults.AFileThatAnEarlierReleaseTookIsNotSentIfItWasWrittenSince` and `ATakenFileIsNotSentWhileItsChecksumCannotBeRead`.
- **Cost:** None.
