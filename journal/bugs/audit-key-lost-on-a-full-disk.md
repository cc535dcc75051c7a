# A coordinator that first started on a full disk never stored its audit key

- **Found by:** An independent tester (a model), on upgrades.
- **How it showed:** It signed with a key that was in no file. After a restart, `audit verify` called the log tampered with.
- **Cause:** The key was written once, and used though that had failed.
- **Fix:** It tries each second, and signs nothing until the key is on disk. Lines go to `audit.log.unsigned` meanwhile, as a node's do whose key is not enrolled.
- **Test:** `test_it_keeps_its_new_audit_key_once_there_is_room`.
- **Cost, still open:** Another tester showed that a publish in the second after room returns, and the count of lost lines, get no signed line. `test_a_publish_just_as_there_is_room_gets_a_signed_line` is expected to fail.
