# Why `batches.settled_peers` existed

[Tombstones](tombstones.md) have replaced it.

A lone gateway that was stopped while a session left the map [looks just like a restored one](bugs/old-disk-hides-removed-session.md), so its empty polls get `503`. As a rule the sender ends that within a handshake.
It cannot if the two banks have no session left, if it runs 0.4.0 or earlier, or if the disk really lacks a batch. Only people can then compare the receipts, and the setting is their word that they have.

| In its place | Against |
|---|---|
| A mark of a clean stop | The manual's backup is taken from a stopped gateway, and has it too |
| The files' inodes or times of birth | A snapshot of the volume keeps them |
| Ending the doubt after some time | The wrong answer would only come later |
| Taking the removal for the operator's word | The operator knows nothing of a bank's restores |
| The coordinator's ledger | It counts bytes and not batches, may lack a run's end, and is not trusted for custody |
| A command that stores the word | The next restore would lose it, and it needs a request and a scope of its own |
