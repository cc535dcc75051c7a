# After a crash at `fork resolve`, the audit log named dropped batches for good

- **Found by:** An independent tester (a model), on backups and upgrades.
- **How it showed:** With a kill within 0.2 s of the resolution, there was no `renumber` line, and none for the batches that took those numbers.
- **Cause:** Only memory knew that the numbers had fallen, and a mark was a bare number. A full disk or a change of owner lost that knowledge too.
- **Fix:** A mark has a fingerprint of the outbox's chain, which members share. One that the gateway has not set itself in this run is compared with the store. If it differs, or is past the end, all names that are kept are logged again.
- **Test:** `test_a_log_that_missed_a_forks_resolution_gets_the_new_chain`.
- **Cost:** About 30 bytes for each `accepted` line. Since nothing says where the chains part, such a start logs batches again that had not changed. So does a takeover that goes back, or a restore under a log that was kept.
