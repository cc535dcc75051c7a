# A restored gateway took a bank that had left, returned and rotated its key for another firm

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** `409 session_closing` and `503 catching_up`, with no end.
- **Cause:** The store wanted a returning bank to hold one of its old keys now, though it had missed the map in which it did.
- **Fix:** `map sign` enforces that rule as the bank returns, so the store applies it only to maps of format 1. Any map must still
  know one of the firm's keys.
- **Test:** `MapChange.ABankThatReturnedAndRotatedUnseenIsTheSameFirm`. The tests in which another firm takes an id now say that
  their map is of format 1.
- **Cost:** None.
