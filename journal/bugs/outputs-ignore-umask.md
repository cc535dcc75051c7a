# Maps, bills and receipts were written open to all, whatever the umask

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** files were given a fixed mode.
- **Fix:** they heed the umask. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `Files.HeedTheUmaskAndAreNeverOpenedFurther`.
