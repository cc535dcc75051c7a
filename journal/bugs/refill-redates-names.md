# A refill and then a wipe revived a forgotten name

- **Found by:** An independent tester (a model), on [the fix for a wiped sender's names](wipe-revives-forgotten-names.md).
- **How it showed:** The receiver's disk was lost and made good, and then the sender's. An id that was past its retention got the old receipt, and was not delivered.
- **Cause:** A refill carried no ages, so the receiver dated its names by the refill, and told a wiped sender so. A receiver that was only stopped erred likewise, by the length of its stop.
- **Fix:** On each channel the sender tells the ages of its collections. The receiver stores them, and answers with the earlier of that date and its own.
- **Test:** `OldDisk.ARefillAndThenAWipeReviveNoName` and `AStopOfTheReceiverRevivesNoNameAndEachNameLastsItsTime`.
- **Cost:** A question of kind 7 and a record of kind 27 for each channel, at about 5 and 10 bytes for each of up to 2,049 collections.
- **Wrong guess:** That the refill's names should carry the ages into the receiver's book. That does nothing for a stop, and it lets a sender cut the receiver's own retention,
  which `TheSendersDatesDoNotShortenTheReceiversOwnRetention` forbids.
- **What it cannot do:** Retention counts running time. If the sender's disk is lost while the receiver is stopped, nobody has counted that stop.
