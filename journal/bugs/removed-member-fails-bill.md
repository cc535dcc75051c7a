# Removing a member made `bill` fail for that day

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** After `group remove` and SIGTERM, "page 1 has only its counts up to", and exit 1 for good.
- **Cause:** A gateway closed its page as it exited, and only its next run posted it. A removed member has none.
- **Fix:** Every gateway posts its newest pages as it stops, after it has closed its API, its links and its connections to other
  members. So nothing is counted after the page, and nobody waits on a process that waits on a coordinator.
- **Test:** `CoordinatorTest.AGatewayThatStopsForGoodPostsItsLastPage`, and on real processes
  `test_a_shard_that_is_handed_on_has_all_its_payload_in_the_statement`.
- **Cost:** A stop takes up to 2 s longer when a coordinator is silent. The gateway then logs `ledger_pages_unposted`, and `bill` still names the open page.
- **It caused** [another bug](closed-last-page-hides-a-later-run.md).
- **Rejected:** Excusing the open page in `bill`, which would hide real gaps.
