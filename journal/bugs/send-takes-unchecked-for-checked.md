# `send` delivered half a file that it could have known of

- **Found by:** an independent tester (a model), on the commands.
- **Showed:** half a file got a receipt beside a checksum in UTF-16. The limits said the same of a paused writer's.
- **Cause:** any failure to read a checksum counted as a match, and only the hot folders asked the kernel about writers.
- **Fix:** `send` stops at both, and names the cause.
- **Test:** `test_a_file_is_not_sent_beside_a_checksum_that_cannot_be_used` and `test_half_a_file_is_not_sent_while_its_writer_has_paused`.
- **Left:** with no checksum, nothing shows a writer that has closed the file, or is on another machine. Nor does the kernel tell of another user's file.
- **Why no fix can reach that:** a writer that has closed the file leaves the same bytes and times, and no lock, whether or not it will come back. The two histories differ only after `send` has ended, and no wait is long enough.
  To hold both is to refuse every file with no checksum, such as the manual's first example. `test_no_half_file_goes_though_its_writer_closes_it_between_writes` is expected to fail: until the receipt, it is any other test of `send`.
