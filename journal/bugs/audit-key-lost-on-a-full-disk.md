# A coordinator that first started on a full disk never stored its audit key

- **Found by:** An independent tester (a model), on upgrades.
- **How it showed:** It signed with a key that was in no file. After a restart, `audit verify` called the log tampered with.
- **Cause:** The key was written once, and used though that had failed.
- **Fix:** The log's writer stores the key before it signs anything. Until that succeeds its lines are lost and counted, as any are on a full disk.
- **A first fix that failed:** A timer tried each second, and lines went to `audit.log.unsigned` meanwhile. Another tester showed that a publish in the second after room returned got no signed line.
- **Test:** `test_a_coordinator_keeps_its_new_audit_key_once_there_is_room` and `test_a_publish_just_as_there_is_room_gets_a_signed_line`.
