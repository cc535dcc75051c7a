# One waiting file with a Latin-1 name stopped the hot folders' reports

**Found by** an independent tester (a model), on the clients.

**How it showed.** Status showed old counts for every peer, and said that the folders may have stopped.

**Cause.** The report quoted the name's bytes in JSON, and the gateway refused the whole body.

**Fix.** Bytes that are not UTF-8 are percent-encoded in every text of the report.

**Test.** `tests/api/collecting_test.py`: `test_a_waiting_file_whose_name_is_not_utf8_...`.
