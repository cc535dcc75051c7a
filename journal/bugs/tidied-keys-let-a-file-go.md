# A waiting file went to a newcomer once the folders' `keys` was tidied away

- **Found by:** An independent tester (a model), on the hot folders' latest fixes.
- **How it showed:** A map from scratch gave a peer's id to another firm, and the sender's gateway lost its disk. `keys` was deleted, and the file that waited for the old firm went to the new one.
- **Cause:** The only record of [the firm](waiting-files-go-to-a-newcomer.md) could go while the files stayed. It is seldom written, so a job that deletes old files takes it.
- **Fix:** `sending/PEER` has a copy in an extended attribute, and a folder cannot be removed while a file waits in it. The file counts if it has keys, and each copy is restored from the other.
- **Test:** `MapFromScratch.AFileDoesNotGoToANewcomerThoughTheKeysWereTidiedAway` and, on the real programs, `test_a_waiting_file_goes_to_no_other_firm_if_the_folders_own_files_were_tidied_away`.
- **Cost:** Two small reads for each peer every two seconds. Deleting `.relaymesh` no longer makes the folders forget the firm while a file waits.
- **Rejected:** A second file, which the same job would delete. An attribute of `outbox/PEER`, whose change time the order of files depends on.
- **Still open:** [folders with neither copy](folders-without-keys-trust-a-newcomer.md).
- **Closed since:** With no record of the firm, files wait for `relaymesh files release`. The extended attribute is gone.
