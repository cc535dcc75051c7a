# `clearing` thins a surplus on a full machine

**Open.** Found by the lab's own verdict.

**How it shows.** On 32 cores that `clearing --patience 30` fills, one or two of the sampled generations arrive with too little surplus. Every batch still gets its receipt.
It showed in one run of nine, with seed 22102, and once more under a profiler. With [workers in every small bank](workers-for-peers-that-seldom-send.md), it was four runs of twelve, and up to twenty generations.

**Cause.** Not known. In the profiled run, stripes waited up to 13 s in the queue of a hub's uplink.

**Test.** None yet. It needs the whole map and a full machine.
