# A lost machine lost the unread files of its hot folders

**Found by** a review of 0.2.0 (by a model).

**How it showed.** A file counted as collected once it was in `inbox/`, so its retention ran while nobody had read it.

**Cause.** The hot folders collected as `receive` does.

**Fix.** Already in 0.3.0. A file is collected when the bank removes it.

**Test.** `tests/api/folders_test.py`: `test_unread_files_outlive_their_machine_...`, and
`tests/bank/collector_test.cc`.
