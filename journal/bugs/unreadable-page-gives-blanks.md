# A page of names that could not be read gave blank entries

- **Found by:** an independent reviewer (a model), by reading.
- **Showed:** we had thought it harmless, since the store fails at once, and a flag was checked before anything was signed or shown. A test then damaged five pages in turn, at either bank, and restored the other.
  The sender compared a blank link with its peer's and declared a fork. It also sent blank names, for which the peer logged `stream_refused`.
- **Cause:** every reader got an entry whatever had happened, and only some looked at the flag. A reference also lasted only until 256 other pages had been read.
- **Fix:** whatever may need a page returns an error, and an entry keeps its page in memory. The blanks, the flag and its checks are gone. A reconciliation reads all that it needs before it changes anything.
- **Left as they were:** sums of bytes skip such a page, since they serve only to share out room.
- **Test:** `Archive.DamagedNamesAreNeitherComparedNorSentToThePeer`.
- **Weighed, and not built:** an exception would have left the 70 callers as they were, but would unwind through half-made changes to a book. Ending the process would hide its sound batches from the bank.
