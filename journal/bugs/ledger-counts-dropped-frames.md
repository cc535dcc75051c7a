# The ledger is too high while an attacker moves (open)

- **Found by:** [comparing the ledger with the lab's meters](../ledger.md).
- **How it shows:** An attacker drops frames at one relay after another, and the ledger passes the wire's count by 7% or more.
- **Cause:** It counts what was planned beyond a relay until that relay is known to fail.
- **Fix:** None was tried for this release.
- **Test:** `test_agrees_with_the_meters_while_an_attacker_moves`, expected to fail.
