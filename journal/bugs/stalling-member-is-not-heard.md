# A member that stalled was not heard while it had a dead end or a failed disk

- **Found by:** a new extension of the heartbeat, which was written out of order in the same way.
- **Cause:** a reader refuses extensions whose tags do not rise. The stall's, 20, was written before 13 and 14. So the others dropped every heartbeat that had both, and took the member for dead, just when its stall should have made them patient.
- **Fix:** they are written in order, which every release reads.
- **Test:** `Heartbeat.IsReadWithAllItsExtensionsAtOnce`.
