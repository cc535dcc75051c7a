# The Java client got "void" for a batch that lost disks may have had

- **Found by:** a model, reading the client.
- **Showed:** a batch marked `triedBefore()`, which the gateway lacked and which had expired, was signed as void. The peer may have read it before both disks were lost.
- **Cause:** the client never sent `Batch-Sent-Before`.
- **Fix:** it sends that for a batch that may have been accepted and that the gateway lacks. In a list it goes [on the parts](bridge-sends-a-backlog-singly.md), as far as the last such batch that has an expiry.
- **Test:** `test_a_batch_that_lost_disks_may_have_had_is_in_doubt_and_not_void`.
- **Cost:** with `stoppable`, the messages with an expiry that are waiting when a bridge connects are in doubt if they expire on their way.
