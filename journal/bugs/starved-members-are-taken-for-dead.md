# Busy members took each other for dead

- **Found by:** The project's own lab runs. [Earlier attempts](../starved-groups.md) failed.
- **How it showed:** With no fault, the lab's `wan` at 900 Mbit/s with `--members 3` on three cores closed 59 to 130 stores, and the backlog could outlast the load by a minute.
- **Causes:**
  1. We had thought that the accused stood still. A log of both ends showed silences of up to 1.4 s while no loop was over 240 ms late. A loop serves its sockets for 10 ms in a turn, and then its timers.
     With dozens of requests ready, heartbeats lay unread for dozens of turns, while the punctual timer counted that as the other's silence.
  2. A shard whose load does stall its owner was moved, and stalled the next.
- **Fixes:**
  1. Connections between members are read and flushed in every turn, as links are.
  2. A heartbeat says how long its member has lately stalled (`Stalls`). Once two members have, a move does not help, and all wait three times the stall longer. That ends 1.9 s after the last stall, so the promised 2 s hold. Older releases skip the extension, and never count as stalling.
- **Tests:** `MemberNetworkTest.HearsAMemberWithinAFewTurnsHoweverManyRequestsAreReady`, and `Starved.AShardThatStallsEachOwnerIsNotPassedRound`, which now also cuts the owner off 2 s later. `Starved.AMemberThatAloneKeepsStallingLosesItsShards` keeps the right move.
- **Cost:** A busy member serves its group before its bank's requests. A starved machine keeps its shards for up to a minute after another has stalled too.
- **What is left:** That `wan` still closed 10 to 35 stores in four runs, where several delays of under 150 ms added up. Each run was done in 25 to 37 s, with nothing thin.
- **Still open:** While members keep running late, a true failure is missed for far over 2 s. `Starved.MembersThatKeepRunningLateStillMissAnotherWithinTwoSeconds` is expected to fail. A sound member's silence is then just as long, and [with fixed limits](../sites.md#starved-members) banks deposed their own owners.
