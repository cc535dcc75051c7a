# Lowering `api.old_audit_files` deleted the file between those set aside and the log

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** `audit verify` could not tie the surplus files to the log.
- **Cause:** That file went as in any rotation. A first reading had passed this as what the lower limit asks for.
- **Fix:** The first rotation under a lower limit sets it aside too.
- **Test:** `AuditLogTest.KeepingFewerFilesLeavesNoGap`, which now wants five files and not four.
