# `Receipt.verify` passed a receipt that the receiver had made alone

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** a receipt that said `"version": 1` passed with any properties, and no key of the sender.
- **Cause:** that version has no signature of the sender, and the check was then skipped.
- **Fix:** `verify` refuses version 1, and `parse` refuses one that has details.
- **Test:** `test_a_receipt_that_the_receiver_made_alone_does_not_verify`.
- **Cost:** a true receipt of 0.2.0 needs `relaymesh receipt verify`, which says whose signature it lacks.
