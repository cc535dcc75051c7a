# Workers for peers that seldom send

**Found by** a profile of `clearing`, in which 61% of the gateways' time was in workers, though only two banks are hubs.

**How it showed.** `clearing` was four times slower than on 0.4.1, and thinned a surplus in some runs.

**Cause.** The default gave a worker for each 64 peers, whatever they declare. So 170 small banks each ran two workers and a switch, and repeated their upkeep of the mesh's health. We had blamed the hubs' workers.

**Fix.** A peer that declares under 0.1 Mbit/s counts for that share of one. [The gain](../less-work-under-attack.md#clearing) is over half of the p99.

**Test.** `DefaultWorkers.AreNotAddedForPeersThatSeldomSend`.
