# `send` delivered half a file that it could have known of

- **Found by:** an independent tester (a model), on the commands.
- **Showed:** half a file got a receipt beside a checksum in UTF-16. The limits said the same of a paused writer's.
- **Cause:** any failure to read a checksum counted as a match, and only the hot folders asked the kernel about writers.
- **Fix:** `send` stops at both, and names the cause.
- **Test:** `test_nor_beside_a_checksum_that_cannot_be_used` and `test_nor_while_its_writer_has_paused`.
- **Left:** with no checksum, nothing shows a writer that has closed the file, or is on another machine. Nor does the kernel tell of another user's file.
