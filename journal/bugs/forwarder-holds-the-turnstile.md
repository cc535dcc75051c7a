# A paused or slow member stopped the owner's other uploads

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** Receipts for 1 MB batches to another peer stopped for 2.7 s, and again and again if the member that forwarded the bulk was slow.
- **Cause:** A read that holds shared memory is limited to 5 ms, but in a tunnel only the far member kept that limit.
- **Fix:** The owner ends the read itself 150 ms later, and keeps the late part for the next. The gap is now 0.2 s.
- **Test:** `Tunnels.KeepAReadsLimitWhileTheOtherMemberIsSilentAndLoseNoByte`.
- **Wrong guess:** We first allowed one late part for each member. One large upload through a distant member would then have starved its others.
- **Cost:** Up to 16 late parts from each member, and those that were already asked for, are outside the 24 MiB.
