# A sending rule for one file's name was ignored

- **Found by:** An independent tester (a model), by reading.
- **How it showed:** With `--settle 0.1 --require-checksum=EOD.csv`, that file went with no checksum.
- **Cause:** A word with no wildcard was always taken for a peer.
- **Fix:** It names a file unless a peer has that name.
- **Test:** `test_a_word_with_no_wildcard_may_name_a_file`.
- **Cost:** Such a rule begins to count at the upgrade.
- **A second form:** Another tester (a model) found that such a rule lost to a pattern with a safer rule, since the two were sorted alike. A name now comes first: `test_a_rule_that_names_a_file_wins_over_a_pattern`.
