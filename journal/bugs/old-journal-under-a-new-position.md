# An owner whose journal alone went back replaced two sound copies

**Found by** an independent tester (a model), on histories.

**Seen.** All members were killed, and the owner's two journal files were put back by a moment. A batch with a `202` got `404`, and a collection was undone.

**Cause.** Restarted holders compare their positions, and nothing tied a position to the journal.

**Fix.** Each position is written with the journal's salt and durable length. A copy whose journal is behind those counts as at position zero, so it yields to the other holder's.
A journal may be replaced just after a position is written, so another salt proves nothing by itself. The salt's top bits now count a store's journals.

**Not chosen.** To take any other salt for an old journal. A crash at the wrong moment would then let the other holder win with an old disk.

**Test.** `OldJournal`.

**Cost.** One cached read for each position that is synced. A position that 0.4.0 wrote vouches for nothing, and a journal that has been replaced over 4,096 times since is not noticed.
