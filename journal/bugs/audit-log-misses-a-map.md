# A map that was taken on a full disk never got its audit line

- **Found by:** An independent tester (a model), on backups and upgrades.
- **How it showed:** Later lines had the new `map_version`, and there was no `take_map`.
- **Cause:** A failed write takes its marks back, for whoever follows them. Nothing looked at the mark of the map until the next map or start.
- **Fix:** The log calls back a second after each failed write. The lines wait in memory: the first try read them from the kept maps, which the full disk lacked too.
- **Test:** `FullDiskTest.test_the_audit_log_gets_each_map_once_there_is_room`.
- **Cost:** None.
- **What is left:** A second tester killed the gateway while the disk was still full. All but the last map are then gone, and get `skip` lines.
- **Still open:** Of several maps that are taken on a full disk before a kill, only the last has a line. No fix was tried. `AuditLogTest.MapsThatWereTakenOnAFullDiskBeforeAKillGetLines` is expected to fail.
