# A bundle hid a lost disk's receipts, and sealed a misspelt channel as empty

- **Found by:** an independent tester (a model), on auditing.
- **Showed:** a period's bundle began after the receipts that a lost vault had held, with no remark. `--channel` with a wrong name gave "None. Valid."
- **Cause:** only a bundle by id was told of gaps, since numbers were thought to show them. In a period they do not. And each page takes any channel, since most peers lack the one that is asked for.
- **Fix:** any bundle's seal says so if a gap may lie in its period, by the times of the receipts on either side. The first volume after the period is read too, for the gap before it. The export fails if no page's gateway knows the channel.
- **Cost:** one more volume is read. A bundle with no first day has the warning once receipts have passed their retention, or if the vault is off.
- **Test:** `test_the_bundle_of_a_period_says_that_a_lost_disk_took_some_of_its_receipts` and `test_no_bundle_of_a_misspelt_channel_proves_that_nothing_was_sent`.
