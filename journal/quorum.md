# A quorum of operator keys

**The problem.** One signature from a plain file could enrol any key as any bank, and replacing that key meant a visit to every node.

## How a node learns of new keys

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Edit `operator.pub` on each node | A visit to 1,000 relays of nine carriers. It stays as the way out after a lost quorum |
| Each map names the next quorum, and a node fetches every version that it missed | Relays cannot fetch old maps, neighbours pass on only the newest root, and an auditor has one file |
| Separate, signed certificates of change | Each signer signs twice, and the certificate can be used without the map that was reviewed with it |
| **Each map carries every handover, cut down to its version, quorum, root hash and signatures** | 324 bytes for each handover of two in three. Views, deltas and roots all begin with the envelope, so none of them changed |

## What the first sketch got wrong

- *"Trust a lineage if one of its handovers has enough signatures from the file."* A key that an administrator had struck from the file then went on counting, since the two that remained had once
  signed a handover that listed it. Now the file must cover a whole quorum of the lineage: all its keys, at no lower threshold.
- *Sessions' entries.* A relay took an entry for a later map on one signature, so one signer and one bank could use relays at any rate. Under a quorum it now takes only what a root lists.
  With the coordinator down, a changed session then stalled for 8.6 s, since each relay waited 3 s before it asked a neighbour for the root. Under a quorum it now asks at once.
- *The way out from a thief's highest version* let any listed key sign any version once the last signer had left the file. A coordinator could then replay an old map after an ordinary rotation.
  Now it takes a key that the node has never trusted, and never applies to a threshold over one.
- *The list of changes* is not the map. A whole map's parts for single nodes were never read, and an added former key, which makes receipts verify, was not listed.
  `countersign` builds the root again from what it shows.

**Left open.** A node with an empty disk and an old `operator.pub` believes the old quorum. Nothing on it could know better.
