# After a price change, the ledger's own figures were `price_too_high`

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Small batches, a price cut, then a large batch. An invoice with no `day` that copied `ip_bytes` and `ip_dollars` had six of its 12 lines disputed. The other order let an overcharge pass.
- **Cause:** The two prices were averaged over socket bytes, and the average was applied to IP bytes. The share of headers differed between the two times.
- **Fix:** Prices are averaged over the bytes that the carrier meters, for verified and unverified pages alike.
- **Test:** `InvoiceTest.TwoPricesAreWeighedByTheBytesThatTheCarrierMeters`.
- **Cost:** None.
