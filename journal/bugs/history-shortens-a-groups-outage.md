# `history` misses or shortens a brief outage of a group

**Found by** an independent tester (a model), on the operator's tools. Two members of three were killed and restarted. Batches got `503` for about 4 s, and `history` had no row. An outage of 5 to 6 s showed as 2 s.

**Likely cause,** by reading. This came with [the fix for handovers](history-takes-a-handover-for-a-wait.md). `keeps_batches_waiting` counts a wait only once reports have shown an unserved shard for 3 s, and does not date the wait back.
Dating it back would mend only the length. A short outage may never be reported for 3 s, so its row needs the group to tell a handover from an outage.

**Still open,** with no test yet.
