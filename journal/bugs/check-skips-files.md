# `--check` passed settings with which the role does not start

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** It exited with 0 though a coordinator's `key_file`, its files for its peers, or a member's files for etcd were missing. A wrong PIN for a coordinator's wrapped key passed too.
- **Cause:** Those files are read as a client is made, and the check made none.
- **Fix:** It reads the key, and makes the same clients as a start does, on a loop that never runs.
  A second tester (a model) showed that this missed etcd's client certificate, which libcurl opens only at the first call. The check now loads it too.
- **Test:** `test_check_opens_every_file_that_a_start_needs`.
