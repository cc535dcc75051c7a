# A new map made infeasible sessions accept batches

- **Found by:** An independent tester (a model), on the transport.
- **How it showed:** Two of a bank's three uplinks were dead, and its 25 sessions answered `422`. After a map that changed their rates, some answered `202` for 0.4 s.
- **Cause:** On a large map, a session that cannot keep its plans is ended and started again in its turn. Every new sender began as `protected`, whatever its gateway knew.
  So did a session that a map added, or that came to a member with a shard. And a new plan book did not fall short until its first review, so an assessment
  that came before that ended a refusal. We found that last by reading.
- **Fix:** A sender that starts again inherits the old one's standing. A new one that begins among failures takes and sends nothing until it has assessed them, and
  waits for the tests if they seem to break its cut. A book that has not weighed the failures changes no standing.
- **Test:** `CutOffHub` in `tests/protocol/hub_test.cc`. Before the fix 260 of 299 restarted sessions stopped refusing, and all 298 added ones accepted.
- **What we turned down:** Counting old tests toward a new session's doubt. They may be of one attacker on the move.
- **Cost:** A new session's first batch waits for its review while any link fails, and for tests while more than z seem to.
