# A file that was rewritten in `sending/` was sent with no word from its writer

- **Found by:** reading the code, while fixing the hot folders.
- **Showed:** a file that waits for the gateway can still be written through another link, or by a remote writer that has it open. It was hashed again
  and sent, perhaps half written, and after its first bytes if those had gone.
- **Cause:** nothing remembered what the file was when it was taken.
- **Fix:** its inode, size and time are noted in `.relaymesh/to/PEER` before the move. A file with that inode and other writes goes to `failed`. A
  copy, as from a backup, has another inode and is sent.
- **Test:** `SendingFaults.AFileThatIsWrittenAfterItWasTakenIsNotSent` and `AnUnchangedCopyOfATakenFileIsSent`.
- **Cost:** one small file, not synced, for each file on its way. If a loss of power or a tidying removes it, the file is sent as it is found. A
  `touch` in `sending/` fails a file.
- **Tried:** change time equal to write time would need no note, but a write and a move can fall in one tick of the clock.
