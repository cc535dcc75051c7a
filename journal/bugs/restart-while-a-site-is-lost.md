# A member that restarts while a site is lost waits for it (open)

**Found by** reading the rules. With two members and a witness left, the group stops until the site returns or the staff take over. The test is `Stalls.NoneIfAMemberRestartsWhileASiteIsLost`, which is expected to fail.

**Why it waits.** Members 1 and 3 are one site, 2 and 4 the other, and 5 is the witness. To members 1, 3 and 5, these look the same:

1. Members 2 and 4 are dead, and 3 has restarted on its own disk.
2. Members 1 and 5 were cut off for a while. Members 2, 3 and 4 went on, and confirmed batches. Member 3 then restarted on an old disk, and etcd went back too.

Both are within what a group must survive, and in the second any new term loses batches. `LostSite.AMemberThatHasGoneOnWithItWaitsForItOnAnOldDisk` checks that it waits.

**Tried, and undone.** A rule was added to make the second history impossible. While a site was lost, each holder *vowed* to follow that term only with the vote of a *surety*, a member that was left.
A restarted member that heard all of those, and found no later promise, took part. The model held, but had no removals, takeovers or old releases in those searches.
Two independent testers (models) then found five faults on real processes:

| Find | Cause |
|---|---|
| [A `202` was lost](removed-holder-revives-a-term.md) after a holder was removed and ran on | Its removal freed the other holder from its vow, and no surety heard of that |
| Once that was mended, a `202` was lost through a holder that went back to 0.4.0. A takeover from a cut-off minority gave the same stale answers, with the batch as a leftover | 0.4.0 skipped the stored vow, and a takeover freed the holder from it. Those that were cut off still vouched for it |
| With three sites that hold batches, a restarted member still waited | No vow was made while two of them were left |
| One graceful restart stopped the group, if syncs took 30 ms | The member began to hand on its shards, and ended in the middle of a claim |
| A restart as soon as every shard was served left the witness waiting | A term served before its vows were made |

**Why it was undone.** The bug is a stall. The rule lost receipts and gave wrong answers where the code before it held, and often did not end the stall. Each mend closed one way out of a vow, but a takeover must stay one.
It also brought a stall of its own: if a holder and the witness failed while the site was lost, its return was not enough.
The rule's code, model and tests are gone. No release had it, so no disk has a vow.

**Also considered.** Taking the lost site off the roster. It costs four more terms for each shard. And a site whose disks all go back to such a time would be a majority by itself.
