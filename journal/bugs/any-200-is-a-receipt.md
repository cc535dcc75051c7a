# Any `200` passed for a receipt

- **Found by:** an independent tester (a model), on 0.2.0.
- **Showed:** a proxy's maintenance page had a file filed as sent.
- **Cause:** only the status was read.
- **Fix:** each answer must be a whole receipt for this peer, id, size and hash. It came with the rest of 0.3.0.
- **Test:** `DispatcherTest.OnlyAReceiptForTheseBytesCounts`.
