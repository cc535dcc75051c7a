# A dead writer's half file was sent, if it wrote by `io_submit`

- **Found by:** An independent tester (a model), on the bank's tools.
- **How it showed:** A file that was written in place went with no rename or marker.
- **Cause:** A file that appears with bytes and no write is taken to have been linked in, as SFTP renames. `io_submit` writes
  raise no event.
- **Fix:** A file that was open for writing under its own name was not linked in. Renamed files are as before.
- **Test:** `DropFolderTest.AFileThatWasOpenForWritingUnderItsOwnNameWasNotLinkedIn`.
- **Cost:** None.
