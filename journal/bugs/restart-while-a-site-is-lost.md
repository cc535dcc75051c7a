# A member that restarted while a site was lost waited for it (partly open)

**Found by** reading the rules. With two members and a witness left, any restart of a holder stopped the group until the site returned or the staff took over.

**Why it waited.** Members 1 and 3 are one site, 2 and 4 the other, and 5 is the witness. To members 1, 3 and 5, these looked the same:

1. Members 2 and 4 are dead, and 3 has restarted on its own disk.
2. Members 1 and 5 were cut off for a while. Members 2, 3 and 4 went on, and confirmed batches. Member 3 then restarted on an old disk, and etcd went back too.

Both are within what a group must survive. The model, started in the second, denies a batch 16 steps after member 3 stops waiting (`left no-ask_vow`).

**Fix.** Rule 17 makes the second history impossible. While a site is lost, each holder vows to follow that term only with the vote of a member that is left, and the other holder keeps the vow in memory.
A restarted member that hears all of those, and finds no later promise, knows that no later term exists. A release that makes no vow is waited for as before.

**Tests.** `Stalls.NoneIfAMemberRestartsWhileASiteIsLost`, `LostSite.*`, and the model's searches with `vows`. On real processes each of the three was killed, stopped and wiped in turn, and a receipt came within 0.6 s of each start.
`Takeover.ItFreesAMemberThatRestartedWhileASiteWasLost` relied on the bug to have a member to free. It now restarts both holders, and checks the same.

**Wrong guesses.**

- Taking the lost site off the roster. It costs four more terms for each shard. And a site whose disks all go back to such a time would be a majority by itself.
- The model lets any member claim. With two lost disks it then found a claim that only the witness knew of, and forgot. The product lets only a holder claim, and that search says so (`by_holder`).

**Cost.** If the other holder and the witness both fail while the site is lost, its return is not enough. The shard waits for one of them, or for a takeover, and status says so.

**Still open.** Both holders restart together, or one restarts in the middle of a claim (`LostSite.BothHoldersMayRestartTogether`). Waiting is then the only safe answer.
In the first, nobody remembers a vow, and one on disk could have gone back with it: that is `no-ask_vow` again. In the second the claim has its vote, and may have gone on with the lost site (`no-none_later`).

Nor is a vow made while two sites that hold batches are left (`LostSites.AMemberMayRestartWhileOneOfThreeThatHoldBatchesIsLost`). Their terms go on when the third returns, so the vow would outlast the loss, and a holder's sureties may then all be in the next site to fail. A fix would end those terms, and have status wait for that. It was not tried.
