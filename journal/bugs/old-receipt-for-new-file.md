# A new file was filed as sent on an older file's receipt

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** after a restore, a name that had been used again found its old receipt.
- **Cause:** receipts were fetched by name, and not compared.
- **Fix:** the hash is compared, and the file then gets an id of its own. It came with the rest of 0.3.0.
- **Test:** `SendingFaults.AnOlderFilesReceiptIsNotTakenForANewOne`.
