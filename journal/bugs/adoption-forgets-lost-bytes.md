# A restored sender forgot that a segment was short, and fetched nothing back

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** a backup had an uncollected batch in a short segment. That batch had since got another number, or over 65,536 had followed it. The sender said that it was made good, and the batch was lost with the receiver's disk.
- **Cause:** taking on the peer's chain carried the places of the lost bytes over, and cleared the list of those that could not be read.
- **Fix:** such bytes are left behind, so the batch is fetched back like any other.
- **Test:** `RottenSpool.LostBytesAreFetchedBackThoughTheirBatchGotAnotherNumber`. The long form was rerun on real processes.
- **Cost:** none.
