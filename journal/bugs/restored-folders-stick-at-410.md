# Folders from a backup older than retention never got another batch

**Found by** an independent tester (a model), on client histories under faults.

**How it showed.** The collector asked for its next batch for ever, and got `410 expired`.

**Cause.** It took that for a passing fault.

**Fix.** It moves past what is collected and gone, and logs the range. Hot folders go on after the last collected batch.
`receive` goes on with the first that is still kept, since its collections do not say that anyone has read the file.

**Test.** `tests/api/collecting_test.py`: `test_hot_folders_from_a_backup_...`, and
`tests/bank/collector_faults_test.cc`: `AnOldCursorPassesWhatIsGoneAndSavesWhatIsKept`.
