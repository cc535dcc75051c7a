# Two half-received batches keep each other out

- **Found by:** an independent tester (a model), on full disks.
- **How it showed:** Two senders stopped with two thirds of a large batch across, and another program then took some of the receiver's disk. Either batch fitted, but not beside the other's part. Both sessions said "collect" for ever, with nothing to collect.
- **Cause:** Only collected copies gave way to a batch. A part went only when its sender had been away for a day.
- **Fix:** Each inbox offers its part once that is idle: its stream waits for room, or has brought nothing for 10 s. An inbox that lacks room, and has nothing to collect, asks for the smallest such parts that would let its batch in. One request is open at a time, so of two that block each other only one gives way. This works across workers, and for streams that stall half way.
- **Cost:** The batch whose part went crosses again from its start.
- **Test:** `test_two_half_received_batches_are_delivered_on_a_disk_that_has_room_for_either`, and `IdleParts.OnlyTheSmallestThatAreEnoughGiveWayAndNeverTheAskers`.

**Still open in a group,** as a second tester (a model) showed. The idle parts are known to one process. If two members own the two shards, each disk holds both parts, and neither owner sees the other's. No fix was tried: the members' exchange of room would have to ask for a part.
