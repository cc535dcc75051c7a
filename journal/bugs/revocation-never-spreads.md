# A revocation never spread once a request for it was dropped

- **Found by:** An independent tester (a model), on maps and keys.
- **How it showed:** After over 16 maps in quick succession, with the coordinator down, a revoked bank still got receipts 75 s later.
- **Cause:** A neighbour drops requests over its allowance, and a node asked only once for each version.
- **Fix:** It asks again after 10 s, or after 2 minutes if the answer did not help, for as long as the neighbour is ahead.
- **Test:** `KeySpreaderTest.AsksAgainUntilItHasTheKeys`.
- **Cost:** A neighbour that lies about its version gets one small frame every 10 s.
