# A request to fetch vanished files outlived another collector's turn

**Found by** the random test of hand-overs, which failed in two of three runs beside a heavy load. Neither failure repeated in about 140 more runs, so both causes come from their stories and the code.

**Cause.** The staff ran `files fetch`, and the hot folders stopped before they acted. Another collector then handed those files over. On its return the first had a staged file, so it took the lease before it looked at the requests. The takeover doubted only what was to come, and the old requests then brought the files again.

**Fix.** A takeover withdraws such requests, as it does an `again`. The files stay vanished, so the staff are asked afresh.

**Test.** `test_a_request_to_fetch_lapses_if_another_collector_shows_those_files_first`, which doubled two files in 10 runs of 10 without the fix.

**The other failure** was the test's own staff. They said `again` of files that still lay in the inbox, and the importer then took those too. They now remove such files first, as the manual says.
