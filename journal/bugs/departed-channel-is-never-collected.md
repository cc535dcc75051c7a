# A new disk waited for batches that were collected after their channel left

- **Found by:** an independent tester (a model), on [an earlier fix](old-disk-hides-removed-session.md#asking-the-sender).
- **Showed:** a channel left the map, its batch was collected, and the receiver lost its disk. Every empty poll of all channels then got `503`, until the staff settled that peer.
- **Cause:** a collection travels in its channel's status, and a departed channel has none. So the sender went on listing the batch as uncollected, and kept it for ever.
- **Fix:** the sender names such channels in the head question of the session's unnamed one. Once all that had a receipt in one is collected, that one's status brings the usual signed mark. It has room for one, so the sender asks again for the next. Earlier releases skip both extensions.
- **Not chosen:** sending the list in a new position. A position in mid-stream makes a receiver think that its disk went back.
- **Tests:** `Channels.ANewDiskLacksNothingThatWasCollectedAfterItsChannelLeft` and `TheSenderHearsOfThoseThatLeftOnlyOnceAllIsCollected`. On real processes, the sender heard of two channels within 10 s.
- **Cost:** two questions and one signature for each such channel.
- **Open:** if the whole session has left, there is no status at all. An empty disk then has no doubt, but one from before that batch has. `test_nor_does_an_old_disk_whose_lost_batch_was_collected_after_its_session_left` is expected to fail. Carrying the mark on the opposite session is untried.
