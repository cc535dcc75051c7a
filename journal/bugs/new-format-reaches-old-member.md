# A new format reached a member that could not read it

- **Found by:** an independent tester (a model), on upgrades.
- **Showed:** after `send --all` in a half upgraded group, the owner was killed. A member on 0.3.3 took the record of shared bytes for a failed disk, and all 24 shards stopped.
- **Cause:** the store wrote new kinds of record without asking who holds its copies.
- **Fix:** it asks `has_outdated_reader`, which holds while any listed member was last heard on 0.3.3. Sharing then gets `410`, on which `send` uploads the file.
- **The same mistake:** a map with channels wrote the other new kind at once, and only the coordinator guarded that. A channel now begins with the last member's upgrade.
- **Left open:** a member on 0.3.3 that joins after such a record was written.
- **Test:** `SharedBytes.ThereAreNoneWhileAnOutdatedMemberMayReadTheStore`, `Channels.NoneBeginsWhile*` and `OutdatedMember.HoldsNewFormatsBackEvenWhileItIsAway`.
