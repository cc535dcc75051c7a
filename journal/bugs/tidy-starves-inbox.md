# Tidying the empty `inbox/PEER` away threw away each download

- **Found by:** An independent tester (a model), on the bank's tools.
- **How it showed:** With a job that removed empty folders more often than a batch took to download, nothing arrived.
- **Cause:** Files that were staged and not yet shown counted as lost with the folder.
- **Fix:** They are kept.
- **Test:** `CollectorFaults.ADownloadOutlivesTheEmptyFolderThatIsTidiedAwayMeanwhile`.
- **Cost:** None.
