# The folders of an earlier group took over a new one

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** A bank went back to one gateway, and later founded a group again. Two machines still had their old `data_dir`. Their shards replaced the founder's, and a batch with `202` was lost.
- **Cause:** A group had no identity. A new one starts at term 1, so the old members' terms outranked it.
- **Fix:** `group create` draws an identity, which travels in the list of members. A member hears nothing from one of another group, and logs what to empty.
- **Test:** `NewGroup.IsNotTakenOverByTheDisksOfAnEarlierOne`.
- **Cost:** An empty member follows the first group that calls it, so it may have to be emptied again. Two groups that were both founded before 0.3.2 cannot be told apart.
- **Rejected:** A new field in the `group` file and the heartbeat. A member of 0.3.1 would drop it, and be a stranger after its upgrade. So the identity is the address of a removed member zero, which that release keeps.
- **What it did not reach:** [A member of 0.3.1](old-release-copies-the-identity.md), and [etcd](earlier-group-in-etcd.md).
