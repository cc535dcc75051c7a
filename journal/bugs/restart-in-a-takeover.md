# A restart in a takeover set the best copy aside

**Found by** an independent tester (a model), on takeovers.

**Seen.** The surviving holder was killed while the other survivor, which was behind, was still syncing. After the command was run again, batches with a `202` got `404`, and a collection was undone.

**Cause.** A survivor was a process, and its inventory was only in memory. The other survivor made it the heir, and after its start it took itself for a latecomer, which sets every copy aside.

**Fix.** A survivor is a disk. The file `group` has the era that it survived and its inventory, and its copies are synced before that. After a start it goes on from there, and then catches up by rule 5.
If another's inventory is gone and every shard has had a later term, the disk is an old one, and comes in as a latecomer.

**The same elsewhere.** A second command, before the heir had sorted its copies, took them for copies that the first had passed over. The heir of a takeover that was cut short now comes first in the next.
The era of the copies also reached the disk with the first stamp, and not the last.

**Wrong guess.** To let a latecomer keep the copies of which it is named the heir. It cannot tell whether its disk is the one that was compared.

**Tests.** `InterruptedTakeover` and `Takeover.ADiskFromItsMiddleRejoinsLongAfter`. Kills at fixed times in the first 48 ms did not show the bug, so the tests hold one disk still.

**Cost.** About 2 KB more in the file `group` after a takeover, and one more sync of each copy. All survivors must choose alike, so if one runs 0.4.0 they all use its rules.
