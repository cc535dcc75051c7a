# Held files that the bank had removed were held again

- **Found by:** a lead from reading the code (by a model). A test then showed it.
- **Showed:** with a job that tidies the empty `inbox/PEER` away, a deleted held file came back. One that was moved into the inbox was not guarded against a failed `rm -r`.
- **Cause:** a held file stayed one wherever it was, so its absence was blamed on the folder.
- **Fix:** one that a look finds in the inbox is an ordinary file from then on. One that a look has missed before the folder goes was taken.
- **Test:** `InboxGoes.AgainAndAgain...` and `AgainOrAlmost...`.
- **Cost:** one that goes within the same look as the folder is still held again, since it may have been moved in.
