# The dashboard said "on course" and "up" of a group that had stopped

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** with two members of three killed, "Yes, on course" stood for 8 s beside "some peers are not served", and the bank was labelled "up".
- **Cause:** a session's last report counted for 10 s, to bridge a move between members. It did so even against the group's later word that nobody served it.
- **Fix:** while a group reports unserved shards, a session counts only if a member that may still run reports it. Such a bank is labelled "not serving".
- **Cost:** a report that falls within a failover shows "blocked" until the next one, 2 s later.
- **Tests:** `OverviewTest.AGroupThatHasStoppedBlocksTheCloseOnceItsOwnerMissesAReport`, and the end of `test_a_dead_member_differs_from_one_that_cannot_report_and_leaves_no_spare`.
- **Wrong guess:** that the first report of a survivor is enough. A member that is only cut off says the same, so a dead owner counts until it has missed a report, which takes up to 5 s.
