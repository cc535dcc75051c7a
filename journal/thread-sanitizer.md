# Running the threads under ThreadSanitizer

`scripts/test threads` builds the program with `-DRELAYMESH_SANITIZE_THREADS=ON`, and runs the API's tests of workers and two histories with workers. They gave no report when they were first run.

The small heap is left out of that build, since it would hide allocations. `TSAN_OPTIONS=log_path=PATH` catches the reports of every process.

| Run once, on three cores | Reports |
|---|---|
| `links_test`, with its link threads, `http_test` and `io_test`: 231 tests | None |
| `api_` `audit_log`, `batches`, `certificates`, `commands`, `folders`, `hsm`, `many`, `members`, `multipart`, `send_all`, `sending` and `uploads` | None |
| `mesh_members`, `mesh_promises`, and `operations_` `group`, `ledger` and `map_changes` | None |

A gateway lends a link only above 480 Mbit/s, so link threads probably ran only in `links_test`. The tests in this table are not part of that step.
