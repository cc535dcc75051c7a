# A new file hid a rollback from the hot folders

- **Found by:** an independent tester (a model), as a lead from reading the code.
- **Showed:** in a test. Two files were accepted, and the gateway's chain then went back past the last filed one. That fell between a question for a receipt and the look-up of a third file, and the first two were sent again, though a fork may have dropped them.
- **Cause:** the position was moved back to the gateway's last batch before it was compared with the chain, unless a file of that group had been tried before.
- **Fix:** the chain is checked whenever it ends before the position.
- **Test:** `DiskLostAfterAFork.NoFileIsSentWhoseLossANewFileIsTheFirstToMeet`.
- **Cost:** one request after a rollback.
