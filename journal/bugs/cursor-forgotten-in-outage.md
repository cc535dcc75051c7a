# Files came twice if the cursor was removed during an outage

- **Found by:** an independent tester (a model), as a lead from the code. A test then showed it.
- **Showed:** `.relaymesh` was tidied away while the gateway was down and held files were being fetched, or after the cursor could not be saved. The running
  collector started again from the gateway's mark, and showed files that the bank had taken.
- **Cause:** any failure there made it trust the file, or its absence, over its memory. That is meant only as the way out of a fork.
- **Fix:** only `409 forked` does so. After a failed save it reads the file again if there is one, and otherwise keeps what it has.
- **Test:** `InboxGoes.NoFileComesTwiceIfTheCursorsFolderGoesTooDuringAnOutage` and `NeverButACursorThatCouldNotBeSavedIsRemovedAndNoFileComesTwice`.
- **Cost:** none.
