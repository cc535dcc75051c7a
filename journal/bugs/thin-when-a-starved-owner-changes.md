# A generation is thin when a starved bank's shard changes its owner (open)

- **Found by:** `mesh_members`, in one of six runs under a sanitizer and extreme load. That run was not kept.
- **How it showed:** Its workload, with no faults and about a seventieth of a core, gave one thin generation of 56. One other such run gave no report in time, and two with the faults had none.
- **Cause:** All three last relays dropped their symbols as `link_down`, while the receiving bank's members were closing shards and beginning new terms. The sender had sent the whole surplus.
  So it is most likely the fault of [starved groups](../starved-groups.md), and not of the transport.
- **Why that test seldom sees it:** The lab judges no generation near a fault of a member. A run that ended on time had none judged at all.
- **Test:** None of its own. The cure is fewer changes of owner.
