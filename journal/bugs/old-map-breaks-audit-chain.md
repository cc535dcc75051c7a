# A start on an old map broke the audit log's chain

- **Found by:** An independent tester (a model), on keys.
- **How it showed:** After a key's rotation and a lost `data_dir`, a log on another disk was numbered again, or lost its last signed lines.
- **Cause:** The log took only the keys in the map for its own, and the old map lacked the new one.
- **Fix:** Those in the key file count too, unless the map has revoked them.
- **Test:** `MembershipTest.TheAuditLogOwnsWhatWasSignedByAKeyThatAnOldMapLacks`.
- **Cost:** None.
