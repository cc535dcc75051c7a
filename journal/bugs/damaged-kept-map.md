# One flipped bit in the kept map undid a handover

- **Found by:** An independent tester (a model), on the fixes for maps and certificates.
- **How it showed:** The coordinator started on its first `map_file`, and then took a retired key's map. Nodes went back too, until a neighbour answered.
- **Cause:** A kept map that could not be read counted as none.
- **Fix:** Every role keeps `map.copy` too. The archive would not do: relays have none, and its highest version may be a thief's.
- **Test:** `test_a_damaged_map_on_disk_undoes_no_handover`.
- **Cost:** One more write for each map, and more readings of it at a start.
