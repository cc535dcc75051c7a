# The SFTP page's loop stopped for good at a name that is not ASCII

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** under cron, with no UTF-8 locale.
- **Cause:** `sftp` lists such bytes in octal, and saves the file under its true name.
- **Fix:** the loop turns them back with `printf`, which needs no locale to be installed.
- **Test:** `test_a_file_is_collected_only_once_it_is_fetched_whole_and_imported`, which now has such a name and no locale.
- **Cost:** none.
