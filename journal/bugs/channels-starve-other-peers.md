# The channels to a peer that was down left the other peers almost no room

- **Found by:** an independent tester (a model), by reading the store.
- **Showed:** each took four fifths of what was left, so three left 0.8% of the spool.
- **Cause:** a channel left room only for its own size.
- **Fix:** an eighth of what its session's other channels hold counts against it too. So however many fill, about a tenth is left, in the spool, the inbox and the disk.
- **Test:** `SharedBytes.TheChannelsToAPeerThatIsDownLeaveRoomForEachOtherAndForTheRest`.
- **Cost:** beside a full channel, a second gets 8% of the spool in place of 16%. Holding the whole session to four fifths would leave it nothing. The limit on names, and bytes that are shared with another peer, keep the old rule.
- **Another tester (a model)** showed that this kept the other peers' part even once they had taken it, so an empty channel got `429`. What they hold now counts: `SharedBytes.AnEmptyChannelHasRoomBesideAFullOneThoughAnotherPeerHasTakenItsPart`.
- **A third tester (a model)** showed the same where the disk is the limit, and that `body=spooled` kept nothing for the other peers. One function now serves each check: `SharedBytes.AnEmptyChannelHasRoomBesideAFullOneWhenTheDiskIsTheLimit` and the test after it.
- **Still open:** the session takes nine tenths, where four fifths were promised. The end of `SharedBytes.TheChannelsToAPeerThatIsDownLeaveRoomForEachOtherAndForTheRest` is expected to fail.
- **Tried, and failed:** holding the whole session to four fifths. The first channel then took it all, and the others got `429` for one byte, though a full channel must hold up no other. While one batch may have four fifths, the two promises cannot both be kept.
