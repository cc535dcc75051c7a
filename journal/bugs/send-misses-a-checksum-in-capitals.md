# `send` delivered half a file beside `NAME.SHA256`

- **Found by:** an independent tester (a model), on the commands, by reading.
- **Cause:** the hot folders take that suffix in any case, and `send` looked only for `.sha256`.
- **Fix:** `send` looks for each spelling. Listing the folder would need a right that sending does not.
- **Test:** `test_half_a_file_is_not_sent_if_its_checksums_suffix_is_in_capitals`.
