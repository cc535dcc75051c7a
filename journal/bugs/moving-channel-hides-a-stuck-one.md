# One moving channel hid a stuck one from the dashboard

- **Found by:** An independent tester (a model), on maps, keys and bills.
- **How it showed:** "Yes, on course", while 12 MB waited for a full inbox, or for a channel that had left the map.
- **Cause:** Any channel's progress counted for the session's whole backlog.
- **Fix:** A status says which channels something of their own holds. Such a one has only its own receipts for progress. A channel that merely waits its turn behind a large batch is not stuck.
- **Test:** `OverviewTest.AChannelThatMovesHidesNoneThatIsHeld`. It needs the new field, so only the tester's script was seen to fail.
- **A second tester (a model)** hid it again for 20 s by a restart. A channel that was held then is presumed so until its next receipt.
- **Another tester (a model)** then saw "blocked" for all of a large batch that moved. A limit of 20 s on the presumption left 20 s of that.
  A sender learns of a full inbox about 1.5 s after its start, so the presumption now also ends with the third report of bytes that the receiver took: `OverviewTest.AHeldChannelThatMovesAfterARestartIsSoonUnblocked`.
  On real processes "blocked" ended after 6.2 s, where it had taken 20.1 s, and a channel that was still held stayed blocked beside a moving one.
- **Those 6 s were still wrong.** A presumed hold now gives "Cannot tell", and "blocked" returns as soon as either bank confirms it: `OverviewTest.AHoldIsNotKnownUntilARestartedGatewayHasLearntOfIt`.
