# After recovery from a stolen key, honest traffic stayed on the thief's ledger page

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** The stolen key signed version 2 with a new relay, and the operator recovered with another version 2. The coordinator refused the open page, which named that relay, so later traffic was in no bill.
- **Cause:** A gateway closed its page when the map's version changed, and not when only its root did.
- **Fix:** It compares both. The page of the thief's own map is still refused if it names a node that the mesh lacks, and `bill` says that it is incomplete.
- **Test:** `CoordinatorTest.AnotherMapOfTheSameVersionStartsANewPage`.
- **Cost:** None.
