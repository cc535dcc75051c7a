# One file that could not be moved or read stopped all sending to its peer

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** an immutable file, another user's in a sticky folder, or an unreadable one in `sending/`.
- **Cause:** every error ended the whole step.
- **Fix:** a file's own fault leaves it in the outbox with a notice, or takes it from `sending/` to `failed`. A fault of the disk still holds all,
  since passing on would break the order.
- **Test:** `SendingFaults.AFileThatCannotBeMovedHoldsBackNoOther`, which needs root, and `AFileThatCanNoLongerBeReadHoldsBackNoOther`.
