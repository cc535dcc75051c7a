# The ledger counted bytes that terse links no longer sent

- **Found by:** An independent tester (a model), on the new format of links.
- **How it showed:** With batches of 200 to 1,000 bytes, each sent after the last one's receipt, `bill` gave 1.06 to 1.11 of the wire's IP bytes. It is promised within 2%.
- **Cause:** [The fix for sparse batches](sparse-batches-pass-the-bill.md) saves bytes below the ledger, which counts each frame by a formula. A gateway does not know which links are terse, so no discount would be right for all.
- **Fix:** A link compresses headers and piggybacks acknowledgements only while it costs at least 0.99 of that formula. The three sizes now give 1.018, 1.015 and 1.013.
- **Test:** `TerseLink.BillsWhatTheLedgerCountsForSmallFrames`. It replaces a test that demanded the larger saving, and so this very bug.
- **Cost:** Links of many tiny frames send bytes that they could save, though no more than before they were terse. Relays that told gateways what they had saved would end that.

The same tester found two tests looser than before. The links' tests now run in both formats, as `links` and `links_plain`. `plan_book_test.cc` again expects 100 uses of an advised plan.
