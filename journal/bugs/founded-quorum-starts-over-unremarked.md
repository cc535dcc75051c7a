# A mesh that a quorum founded started over with one key, unremarked

**Found by** an independent tester (a model), on operating a mesh. `map sign --start-over` with one new key said "0 changes", where two keys had had to sign.

**Cause.** A start over was inferred from a shorter list of handovers, and this mesh had had none.

**Fix.** If the previous map has no handover, its quorum is taken from the signer's `--operator-key`: the one under `until` that signed it. A file without that quorum still shows nothing, since no such map names its quorum.

**Test.** `WeakerMap.SoDoesStartingOverFromTheQuorumThatFoundedTheMesh`.
