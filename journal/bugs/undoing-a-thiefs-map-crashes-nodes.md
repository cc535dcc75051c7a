# Undoing a thief's map crashed every node, and left no audit line

- **Found by:** An independent tester (a model), on keys.
- **How it showed:** The thief's map had added a bank. Every relay and gateway crashed on the operator's next map. Where both maps had one version, the audit logs kept only the thief's.
- **Cause:** A running role holds nodes' ids everywhere, since the list only grows. A map that undoes a thief's is the one exception. The audit log told maps apart by version.
- **Fix:** A node keeps such a map, and starts its role again in the same process. The map's mark in the log has a fingerprint of its root.
- **Test:** `test_nodes_go_on_and_log_it_when_a_thiefs_map_that_added_a_bank_is_undone`.
- **Cost:** Open requests end then, as at any restart. A node of the lab ends, and must be started.
