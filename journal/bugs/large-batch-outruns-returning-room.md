# A large batch fills room that has yet to come back, and the other members refuse (open)

- **Found by:** An independent tester (a model), on the latest fixes to groups.
- **How it showed:** Batches of 250 MB came one after another to disks of 600 MB, and each was collected at once. The disks fell to 14 MB free, and other members gave `429` for batches of one byte, for up to 4 s. 0.3.1 does it too.
- **Cause:** Not traced. One guess: an owner counts the space of collected batches as room before it is removed, and writes down to 32 MiB meanwhile. The other members see only what is free.
- **Fix:** None was tried. In short runs it showed 3 times in 5, and 1 in 4 on 0.3.1.
- **Test:** None yet. One store on a simulated disk gave its room back first, so it did not show there.
- **Cost:** None.
