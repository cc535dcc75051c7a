# A store whose lost batches were fetched back was still called damaged

- **Found by:** an independent tester (a model), on the upgrade, backups and damage, as a lead.
- **Showed:** `store check` exited with 1, listed no batch, and advised moving the store aside. Each start logged `store_damaged`.
- **Cause:** a page of archived names holds the places of all its batches, even of those that have since moved or expired. The survey took any held place for a loss.
- **Fix:** a missing or short segment counts only if a batch, a part or a volume lay in what is gone.
- **Test:** `Damage.AStoreIsSoundAgainOnceItsArchivedBatchesAreFetchedBack`.
- **Cost:** a start that finds such a segment reads the names of the retained batches too.
