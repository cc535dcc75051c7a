# A receiver's limit on names made a wiped sender deliver a repeat twice

- **Found by:** An independent tester (a model), on recovery.
- **How it showed:** The receiver had a small `max_names`. After the sender's disk was wiped, a repeat within retention became a new batch.
  It happened with default settings too, after a restored receiver had taken a long refill, which moves its own names to its vault.
- **Cause:** A full inbox forgets collected names early. It worked out from its own retention whether its vault could have names that the sender wants, so it did not look.
- **Fix:** Each volume says when its batches were collected, and the answer goes by that alone. An early name stays in the vault as if it had gone on time. With the vault off, no name goes early.
- **Test:** `OldDisk.AWipedSenderLearnsThoseThatItsPeerHadNoRoomFor`, `ALongRefillCostsALaterWipedSenderNoName` and `APeerWithNoVaultMakesItWaitForRoomInstead`.
- **Cost:** An extension of records 19 and 20. An inbox with no vault that reaches `max_names` is full until its names are due.
- **The same in a refill:** It dropped the names that did not fit before they reached the book, and so the vault. They now go once it is whole, in one turn of the loop,
  and until then exceed `max_names`. The test is `OldDisk.ARefillDropsNoNamesThatTheReceiverHasNoRoomFor`.
