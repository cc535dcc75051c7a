# Three forks come though the receiver's disk is sound (open)

- **Found by:** independent testers (models), who compared the pages. One promised no such fork, and others described these.
- **Test:** `OneSoundDisk.IsEnoughAgainstAFork` is expected to fail for each.
- **Fix:** none is possible without breaking a weightier promise.

| The sender | Going on unasked would |
|---|---|
| Has lost its disk, and the key of its last signature is revoked | Let whoever has that key invent its history |
| Cannot read a pending batch, which the receiver has never had | Lose that batch, or deliver later ones before it |
| Is restored from before `fork resolve`, with batches that the receiver lacks | [Deliver what was dropped](restore-sends-what-a-fork-dropped.md) |

The last could be narrowed if the receiver kept the names of what was dropped. That would tell it of payments that the sender has chosen not to make.
