# Rotating a coordinator's `key_file` broke its audit log

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** After `key new`, SIGHUP, `key forget` and a restart, the log began again at line 1.
- **Cause:** It read the file only at its start, though its help says otherwise, so the forgotten key had signed both heads.
- **Fix:** SIGHUP reads it, and a new key signs a line and both heads at once.
- **Test:** `test_a_coordinators_key_is_rotated_by_a_signal`.
- **Another model** killed it as soon as the `take_key` line showed, when both heads could still have the old key. The line now waits for the synced head, for up to 2 s, and the same test checks that order.
