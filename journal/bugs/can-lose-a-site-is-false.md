# "The group can lose any one site" was false

- **Found by:** two independent testers (models), on sites.
- **Showed:** status said so while south did not hear the witness, etcd was down, south reached no relay, or the witness's disk hung. The loss of a site then stopped its shards, or all.
  In two of those cases `take-over` was refused too, since the members could "go on by themselves".
- **Cause:** both counted the processes that one member heard, and nothing else that a claim needs. An idle witness never synced, so even it did not know of its disk.
- **Fix:** heartbeats carry each member's standing with etcd and its silent relays. `election/fitness.cc` judges those, the disks and who hears whom, for status and for `take-over`.
  Members with sites write their pledges again after 2 idle seconds.
- **The same mistake:** one dead node of etcd, equally many but different relays, a damaged copy and a member that is stopping now end the sentence too.
- **Not checked:** which sites etcd's nodes are in, and whether the relays that all members share meet each session's cut. Neither changes with a member's fault.
- **Cost:** two syncs every 2 s for each member with sites. The sentence is withheld in some states that would survive, such as one spare relay that one member lacks.
- **Test:** `TwoSites.CannotLoseOne*`.
