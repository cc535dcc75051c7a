# A shortage of descriptors was taken for damage

**Found by** an independent tester (a model), on the new [background reading](idle-copies-rot-unseen.md).

**Seen.** Three idle members had no descriptor to spare for 28 s. Sound copies got `copy_failed`, and the handovers that followed failed members for good.

**Cause.** Only the reading of chunks knew a shortage from damage. The journal's and the names' readers pass on just an error's text. An owner's and a survivor's check of a copy had always had the same fault.

**Fix.** All three read through a disk that notes any shortage. A reading that fails after one is made again a second later. It costs nothing otherwise.

**That was half a fix.** The real disk's listing did not mark a shortage as one, which only the tester's own case showed. In that run a shard also moved during the shortage, and its new owner failed. That is still open.

**Test.** `DamagedCopies.AreNotSeenInAShortageOfDescriptors`.
