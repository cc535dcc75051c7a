# A batch larger than one member's whole disk got `429` for ever

- **Found by:** An independent tester (a model), on groups.
- **How it showed:** With one member of 400 MiB, a batch of 450 MiB was told to try again.
- **Cause:** A shard's free space was the least of its holders', but its size was the owner's alone.
- **Fix:** Holders report their size too, and the least counts.
- **Test:** `Ailing.TheSmallestHoldersDiskSaysWhatCouldNeverFit`.
- **Cost:** A few bytes in each acknowledgement between members.
