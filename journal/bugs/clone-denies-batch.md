# A process that has not heard of its clone denies a stored batch (open)

**Found by** the history checker. While two processes run with one key, the one that the peer has left answers `204` or `404` for what the other did.

**What has changed.** One proof now stops a process, so this lasts only until it next hears any relay or peer that knows. One that has lost every link denies nothing (`tests/api/isolation_test.py`), at the cost of a `503` in place of `204` or `404` meanwhile.
That leaves the 10 s until its links time out, the moment after a pause, and a clone that reaches only other relays. Refusing on a second of silence, or after a pause, would refuse on any busy machine.

**Why it stays.** A gateway whose peer is silent cannot tell a peer that is down from a peer that talks to a clone. So it can be right only by asking the peer after each such request, and answering `503` if that is silent.
We worked that through, and did not build it. Every `204`, `404`, `412` and list would cost a round trip across the mesh, and a receiver has no way to ask yet. While a peer is down its inbox would say `503`,
a poll of all inboxes would too, and no batch could be called pending. A lease would save the round trips, but not the rest, and would delay every restart by its length.

**Test.** `OldDisk.AProcessThatHasNotHeardOfItsCloneDeniesNoBatch`, expected to fail.
