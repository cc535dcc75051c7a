# A forgotten void batch stops a restored sender for good

- **Found by:** an independent tester (a model), on expiry and backups.
- **How it showed:** A backup had pending batches, of which one was later stopped. The peer kept no vault and had forgotten them. The restored sender answered `503` until its store was moved aside.
- **Cause:** The receiver's signature covers a hash of all the outcomes. The sender could go on only from a list of them, which nobody had.
- **Fix:** It does what an empty disk does: it takes the receiver's chain from its oldest name, and forgets the earlier ids. It does so only if the receiver has collected them, and they were accepted longer ago than its own retention of names, so a receiver cannot make it forget a recent id. A pending batch that was put after one of those is in doubt, since it may have had to be stopped.
- **Cost:** The sender has no receipts for those batches.
- **Test:** `test_a_restored_sender_goes_on_though_its_peer_has_forgotten_a_void_batch`, and the tests of `ForgottenVoid`.
