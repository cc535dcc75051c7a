# Retired keys returned with no `--accept-weaker`

**Found by** an independent tester (a model), on signing. A node that had left could return with a key that was retired as lost. A signer's key that a handover had replaced came back as "ADDED". `--start-over` from two keys of three to one said nothing of that.

**Cause.** Each former key of a node that had left was excused. A new quorum was compared only with the last one, and not at all when starting over.

**Fix.** Only the keys that a node held when it left are excused, and maps now record those for relays too. A key of any earlier quorum is weaker on its return. A start over is compared with the quorum that it drops.

**Left.** A map that starts over with no handover does not name its quorum, so it is judged by the signer's `--operator-key` if that lists the signer. Otherwise the file that each node is given by hand decides. A start over also drops the list of earlier quorums.

**Cost.** A relay that left under an earlier release needs `--accept-weaker` to return with its old key.

**Tests.** `WeakerMap.ANodeThatLeftReturnsWithoutLeaveOnlyWithTheKeysThatItHeldThen`, `WeakerMap.ASignersKeyThatWasReplacedStopsTheSigningOnItsReturn` and `WeakerMap.StartingOverWithFewerSignersStopsTheSigning`.
