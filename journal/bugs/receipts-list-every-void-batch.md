# Receipts that list every void batch made `bundle export` fail

- **Found by:** an independent tester (a model), on size and load.
- **Showed:** after an outage in which 7,500 payments expired, or a revocation after 4,000 void ones, a page of the archive had over 100 MB. Each try stalled other peers for seconds, and took a gigabyte.
- **Cause:** the stops are a running hash, so a receipt lists all that were stopped from its batch to its head. Pages, the vault and the verifier each did that work again for every receipt, and a page was limited only by its count.
- **Fix:** neighbours share the list.

| Where | Now |
|---|---|
| A page of the archive | A list of over 128 ranges comes once for each head. Later lines say `as_before` |
| The verifier | It hashes a list once, and checks each later receipt's own stops and outcome against it. That also mends 100,000 stopped batches in a row |
| A run in the vault | Spans under one head share a long list |
| The history | It keeps its last long list, so that the next receipt reads no pages |
| `GET /v1/receipts` | A page ends at 32,000 ranges. Its receipts are whole |

- **Cost:** nothing that is signed has changed, and every earlier receipt, bundle and vault reads as before. An abridged line needs this release's verifier, and is no receipt by itself. An earlier release that reads a shared list from the vault gives receipts that do not verify. Only lists of over 128 ranges are shared, so other bundles and vaults are as they were. A book keeps 24 bytes of memory for each range of its last long list.
- **Options that lost:** shorter pages alone, since the revocation's bundle would still have had 3 GB. Fetching the heads that the sender skipped, which brings every name back over the mesh, and does nothing for a revocation. A tree of stops in place of the running hash, which changes what is signed, for every verifier.
- **Test:** `ManyStops.*`, and the first two of `tests/cases/receipt_exports_test.py`.

## Still open

A receipt by itself needs its whole list. The answer to a `POST` has up to 1,000 such, and cannot leave one out without calling its batch pending.
Each run in the vault also repeats the list once, under the newest head of its time. Only a new signature for each old head would end both after a revocation.
