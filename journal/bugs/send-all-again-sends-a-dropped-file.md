# `send --all`, run again, sent the file that a fork had dropped

- **Found by:** a model that read the manual's limits.
- **Showed:** it stopped for that file and advised running it again, which is also what a script does.
- **Cause:** only the files that the same run had offered were checked.
- **Fix:** `--all` and `--to` look up every file first, and refuse a peer for which one is listed as dropped. `relaymesh send PEER FILE` still sends it.
- **Test:** `test_a_send_to_all_that_missed_a_fork_does_not_send_what_was_dropped`.
- **Cost:** a lookup of every id, where there was one of the first. If both banks have lost the list, only the run that saw the gateway change can know, so a second run sends the file.
