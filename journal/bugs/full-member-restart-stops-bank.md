# Each restart of a full member made the bank answer `429` for 7 s

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** A member had stood aside with a full disk. After its restart, a batch of one byte at another member got `429`.
- **Cause:** It started as healthy, so the owners fed it and limited their stores by its free space.
- **Fix:** A member that has given up its copies starts as full, unless its disk has room.
- **Test:** `Ailing.AFullMemberThatRestartsIsStillFull`.
- **Cost:** None.
