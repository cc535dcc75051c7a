# A stopped `receive` never printed files that it had saved

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** In 40 stops by SIGTERM, 6 of 288 files were saved and collected, and printed by no run. The
documented pipeline skipped them.

**Cause.** A whole group was renamed into view, synced and reported to the gateway before any of it was printed, and
nothing recorded what had been.

**Fix.** Each file is printed straight after its rename. An empty stand-in in the private folder lasts from before the
rename until after the line, and the next run prints any file that still has one. The signals that ask for a stop are
held from the line until the stand-in has gone, but not while the output is full. Nothing is collected before it is
printed. No order of two system calls makes this exact under SIGKILL, so a line may then come twice, with a warning.
Waiting for a pipe to drain was rejected: it would hang a parent that reads only after the exit.

**Test.** `tests/api/collecting_test.py`: `test_every_path_is_printed_once_...`, and
`tests/bank/collector_faults_test.cc`: `AFileThatWasShownAndNotAnnounced...`.

**Cost.** One more file is made and removed for each batch, and one more sync for each group.

**Left open then.** The line goes to a pipe and its record to a disk, and no system call does both. So a kill just before
the line leaves the same disk as one just after. To name that file only in the warning was tried: no path came twice,
but one that had never been printed was collected, and `AFileThatWasShownAndNotAnnounced...` and
`PowerLoss.OnlyTheLastPathIsAnnouncedAgainAndWithAWarning` failed. To stop there would break the promise that the next
run prints it. That promise [has since changed](../files-in-doubt.md). A file that
its importer has moved away is not printed again.
