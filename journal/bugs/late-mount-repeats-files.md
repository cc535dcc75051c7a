# A volume that was mounted late made `receive --follow` repeat files

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** it printed again what it had handed over from the bare mount point.
- **Cause:** it loaded the volume's older cursor and kept its lease, and only a new grant compares stamps. A failed `stat` also counted as "no cursor".
- **Fix:** a folder that brings a cursor ends the lease, and takes a new one under its own name. No cursor is saved into a folder that is not the locked one.
- **Test:** `test_an_older_folder_that_comes_under_a_running_collector_repeats_nothing`.
- **Cost:** none.
