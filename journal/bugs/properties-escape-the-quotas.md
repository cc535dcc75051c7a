# Properties count against neither the spool nor the inbox

- **Found by:** an independent reader (a model), of the journal.
- **How it showed:** A peer could store 4 KiB in each empty batch, up to the limit on names, whatever `batches.max_inbox_bytes` said. An inbox of empty batches even counted as empty.
- **Cause:** Only a batch's own bytes were counted.
- **Fix:** Its details count too until it is collected, but for the first 256 bytes, which are about what a long id takes. So a content type, a trace and an expiry change nothing. A page's summary has their sum, in an extension that earlier releases skip.
- **Cost:** A few bytes for each page with long properties. Names that an earlier release has archived count none, and need no migration.
- **What is left:** Collected batches keep their properties with their names and receipts. Only the retentions and the limit on names bound those.
- **Test:** `BatchProperties.CountAgainstTheSpoolUntilTheyAreCollected` and `BatchProperties.CountAgainstTheInboxUntilTheyAreCollected`.
