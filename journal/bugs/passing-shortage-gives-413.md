# A passing shortage of disk space gave `413`, which is final

- **Found by:** An independent tester (a model), on the clients.
- **How it showed:** Another program held 400 MB of the receiver's 600 MB for some seconds. The sender's hot folder filed an
  80 MB file as failed, and later files passed it.
- **Cause:** The largest batch that a disk could "ever" take was a share of its present free space.
- **Fix:** `413` is measured against the file system's size, at both banks. What only the present space refuses gets `429`.
- **Test:** `Room.ABatchThatWouldFitButForAnotherProgramsFilesOnlyWaits`.
- **Cost:** The status of a receiver with a small disk has one more number. If the other files never go, the batch gets `429`
  until someone frees space or splits it, and the message gives the size that would fit.
