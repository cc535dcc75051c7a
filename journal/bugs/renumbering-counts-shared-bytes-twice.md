# After a renumbering, a file for several peers counted twice in the spool

- **Found by:** an independent tester (a model), by reading the store.
- **Showed:** a restored sender gave a shared batch a new number, and its spool showed twice its size, which would bring `429` early.
- **Cause:** the keys of shared bytes are kept by number, and went with the old numbers.
- **Fix:** the batches get their keys back, by where their bytes lie.
- **Test:** `SharedBytes.StillCountOnceAfterARenumbering`.
- **Cost:** none.
