# A restart went back to a map in which a revoked key was valid

- **Found by:** An independent tester (a model), on the store.
- **How it showed:** A disk was full for the moment in which a map came. Any later restart with the coordinator down went back to
  the map before, and linked with a revoked relay.
- **Cause:** A write that failed was logged and dropped. The coordinator did the same with the map that it starts on.
- **Fix:** Both try again each second, and a node once more as it stops. A map from `map_file` was already kept at the start.
- **Test:** `tests/coordinator/kept_map_test.cc`.
- **Cost:** None.
- **What was left:** [A kill while the disk was still full](kill-on-a-full-disk-forgets-revocation.md).
