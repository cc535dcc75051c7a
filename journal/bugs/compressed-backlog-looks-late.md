# The dashboard said "Not by the deadline" of a compressed batch that was in good time

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** It gave 580 MB of XML 316 s. The receipt came 16 s later.
- **Cause:** Until a receipt came, the pace was in the stream's compressed bytes, and the backlog in the batches' own.
- **Fix:** A status says what the transport was given, and what compression took off that. Each delivered byte earns its share of the saving that is in flight.
- **Test:** `OverviewTest.ACompressedBatchMovesAtThePaceOfItsOwnBytes`. It needs the new fields, so only the tester's script was seen to fail.
- **Cost:** About 10 bytes of a status for each session that has sent, which earlier releases skip.
