# One large batch to a stuck peer starved every other

- **Found by:** an independent tester (a model), on client histories under faults.
- **Showed:** after one batch of nearly `max_spool_bytes` to a peer that was down, batches of 1 kB to a healthy peer got `429`.
  The same in an inbox was already fixed: see [room.md](../room.md).
- **Cause:** a session that held nothing was exempt from the four fifths.
- **Fix:** the exemption stays only for a spool that serves one peer. Otherwise a batch over four fifths of the limit, or of the
  disk's share, gets `413` at once.
- **Test:** `Sharing.OneLargeBatchLeavesAFifthOfTheSpool` and `...OfTheDisk`.
- **Cost:** the largest batch of a bank with several peers is a fifth smaller, where the spool is what limits it.
- **Not chosen:** letting the spool overshoot, as an inbox does. A disk cannot overshoot, and a sender can refuse.
