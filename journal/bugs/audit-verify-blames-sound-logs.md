# `audit verify` called sound logs tampered with

- **Found by:** An independent tester (a model), on backups and upgrades. It read the last two causes in the code.
- **How it showed:** Status 1 with a copy of a file that was still kept, after a coordinator got a `key_file`, after `api.old_audit_files` was lowered, and after a rotation that stopped half way.
- **Cause:** Files were told apart by path. The coordinator took the heads of its own `audit.key` for a stranger's. A rotation left files beyond the limit behind a gap, and destroyed the oldest before the head had let go of it.
- **Fix:** A named copy with the same bytes is read once. `audit.key` counts as a former key. A rotation syncs the shorter head first, renames the files beyond the limit, and resumes at the first free name.
- **Test:** `tests/api/audit_log_test.py`, `AuditLogTest.KeepingFewerFilesLeavesNoGap` and `ARotationThatStopsHalfWayLeavesNoGap`.
- **First try:** It deleted those files. But 0.4.0 had kept them, so an upgrade alone could have destroyed their only copy.
- **Cost:** None.
