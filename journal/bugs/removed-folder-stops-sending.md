# Tidying a hot folder away stopped sending

- **Found by:** an independent tester (a model), on 0.2.0.
- **Showed:** every later move failed.
- **Cause:** the folders were made only at the start.
- **Fix:** they are made again at each step. It came with the rest of 0.3.0.
- **Test:** `test_unread_files_outlive_their_machine_and_any_folder_can_be_tidied_away` in `tests/api/folders_test.py`.
