# A power cut undid `leftovers drop`

- **Found by:** an independent tester (a model), on client histories with power cuts.
- **Showed:** `leftovers send --all` then delivered the batch that the staff had dropped.
- **Cause:** the removal of its file was not synced.
- **Fix:** it is, before the command says so.
- **Test:** `Leftovers.EachRemovalIsSynced`.
- **Cost:** one sync for each leftover.
