# A second restore copied the first one's ledger

- **Found by:** an independent tester (a model), on the upgrade, backups and damage, by reading the manual.
- **Showed:** with `gateway.damaged` left from before, the steps moved the data into that folder, and copied the older ledger.
- **Cause:** the folder had a fixed name.
- **Fix:** each restore makes a new one, at the coordinator too.
- **Test:** `tests/install/upkeep_test.py` leaves such a folder before it follows the steps.
- **Cost:** none.
