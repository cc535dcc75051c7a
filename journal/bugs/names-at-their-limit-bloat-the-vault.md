# An inbox at `max_names` took 1,100 bytes of its vault for each batch

- **Found by:** an independent tester (a model), on size and load.
- **Showed:** 1,137 bytes a receipt, against 67, and a disk of 400 MB filled.
- **Cause:** each new batch made one name give way, and each such name became a run, with its own checkpoint, head and proof.
- **Fix:** a sixteenth of the limit, and at most 512 names, give way together.
- **Cost:** up to that many collected names go to the vault a little sooner.
- **Test:** `test_an_inbox_at_its_limit_of_names_keeps_small_receipts`.
