# Frequent restarts stopped the retention clock

- **Found by:** an independent tester (a model), on the store.
- **Showed:** a gateway that was restarted every 15 s answered `429` for ever. That no longer happens, since retained copies give
  way to new batches, but bytes and names still never aged.
- **Cause:** the running time was written only once a run had added a minute to it.
- **Fix:** once something is collected, it is written whenever the run has grown by a quarter, and at least each minute.
- **Test:** `Sharing.ShortRunsCountTowardsRetention`.
- **Cost:** about 20 more small commits in the first four minutes of an idle run.
