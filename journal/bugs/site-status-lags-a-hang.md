# Status says for up to 7 s after a hang that the group can lose a site (open)

- **Found by:** an independent tester (a model), on the manual, which gave it as a matter of design.
- **How it shows:** A witness's disk hangs, or etcd fails. `group status` goes on saying that any one site can be lost.
- **Cause:** Idle disks and etcd are only probed from time to time, and a probe must then run out of time.
- **Fix:** None was tried. Status could probe before it answers. Before a drill, read it twice, 7 s apart.
- **Test:** `TwoSites.CannotLoseOneInTheFirstSecondsThatTheDiskOfTheWitnessHangs`, expected to fail. It covers only the disk.
