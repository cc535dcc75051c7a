# The SFTP page's loop imported files out of order

- **Found by:** an independent tester (a model), on outcomes and clients.
- **Showed:** with a backlog of 2,000 files, while more arrived.
- **Cause:** a listing is no snapshot, so it had a later file and lacked an earlier one.
- **Fix:** the loop lists twice, and takes from the second listing only as far as the last file of the first.
- **Test:** `test_a_file_that_a_listing_has_missed_is_not_passed`.
- **Cost:** one more connection for each run.
