# Six smaller faults of the dashboard

**Found by** an independent tester (a model), in a browser. `tests/cases/dashboard_test.py` has a test of each.

| It showed | Because | Now |
|---|---|---|
| Every bank "not reporting" after the coordinator was paused, and 59 Mbit/s for a true 17 | It looked before it had read the waiting reports, and timed them by their arrival | After a gap the history waits up to 3 s for missing reports. A rate is also timed by the sender's own uptime. `OverviewTest.ReportsThatArriveInABunchDoNotRaiseTheRate` tests that |
| A group that was cut off as "down" in some rows | A session that no member reported never asked whether its bank was cut off | It does |
| Dead relays as suspects, and among the accused of the day | Gateways accuse a dead relay like any other | Accusations [within 15 s of an outage](outage-excuses-a-dropper.md) are left out of the list, unless they show forgery. They are still kept as evidence. The outages are in memory, so a restarted coordinator lists such a relay again, after the forgers |
| Three banks "and 1 more" | The page drew only the row's sentence | The row opens to all who waited and all that failed |
| "Not by the deadline" 2 s before a large file arrived | The reserved rate stood in for a pace that was not measured yet | "Cannot tell" until it is measured |
| "Survives 1 more" beside a slack of 0, 23 failing links beside none, and a cost under the statement's | They count different things, and did not say so | The first is for accepted batches and the second for new ones. The count of links is the panel's. The cost says that it lacks packet headers |
