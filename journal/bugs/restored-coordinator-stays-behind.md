# A restored coordinator stayed on its backup's map, where a retired key could publish

- **Found by:** An independent tester (a model), on backups. The [guard at a start](coordinator-start-skips-wire-guard.md) had caused it.
- **How it showed:** With a member down, and half the nodes over 15 s late, it served the old map for good. The key from before the handover then published there.
- **Cause:** A `map_file` that had to wait for the nodes was tried once, and then forgotten.
- **Fix:** It waits until the nodes allow it, and no map may ignore its handovers meanwhile. The file is read again before it counts, so putting the old one back ends both.
- **Test:** `test_a_restored_coordinator_waits_for_late_relays_and_a_retired_key_publishes_nothing`.
- **Cost:** A `map_file` that was refused for an old node is now taken, with no second signal, once that node is upgraded.
