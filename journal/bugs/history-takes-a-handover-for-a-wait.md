# `history` said that banks waited while members restarted cleanly

**Found by** an independent tester (a model), on the history. In 25 restarts no batch was refused, and receipts were under 0.5 s apart.

**Cause.** One report of an unserved shard counted as a wait until the next report. At a handover a shard is unserved for a moment, and its requests are held for the next owner.

**Fix.** The history counts a session with no owner as waiting once the group's reports have said so for 3 s, as it does for a backlog that stands still. The dashboard's headline still says "blocked" at the first such report.

**Cost.** [Short outages of a group are missed or shortened](history-shortens-a-groups-outage.md).

**Test.** `HistoryLogTest.AHandoverIsNoWaitButAShardThatStaysUnservedIs`. The tester's 25 restarts on real processes fail without the fix, and pass with it.
