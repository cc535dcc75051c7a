# Two restarts left a shard unserved when the disks were over half full

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** The owner was killed, and 3 s later the new second holder. Both came back, and the shard stayed at "making a second copy" with a disk at 0 bytes.
- **Cause:** A member kept any copy that had a stamp until the new one was whole, and there was no room for both.
- **Fix:** It gives up a copy whose stamp is from before the latest record. Rule 7 gives that one no say, and by rule 8 two others had later ones.
- **Test:** `Ailing.MembersWhoseDisksAreOverHalfFullComeBackFromTwoRestartsInTurn`.
- **Cost:** None.
- **Seen once after the fix:** In 1 of 21 runs of the first case with all members killed, a read had no answer for 8 s after the group was whole. Other runs were freezing volumes beside it. The cause is unknown.
