# With workers, the audit log had false `renumber` lines and batches twice

**Found by** an independent tester (a model), on the audit log, with three workers and no fault.

**Cause.** The log asks a worker how far a channel reaches, and later for its batches. The worker had gone on meanwhile, so the log's mark passed the extent that it knew, which reads as a store that went back.

**Fix.** A page ends at the extent that the log knows. The next look brings the rest.

**Test.** `tests/cases/audits_test.py`.
