# Hot folders from a backup that fell between saving files and showing them showed them again

- **Found by:** a model that read the manual's limits.
- **Showed:** the restored cursor had the stamp of the last claim, so it passed for the latest. It was listed as a limit, and a test showed it.
- **Cause:** the stamp changed only before a group.
- **Fix:** it changes after the group too, and the hot folders tell the gateway. `receive` collects at that point, which tells as much.
- **Test:** `test_a_backup_from_between_saving_files_and_showing_them_shows_none_again`.
- **Cost:** one more request for each group. A collector that also dies in that same group, and is then restored to that backup, looks exactly like one that was killed before it showed anything.
