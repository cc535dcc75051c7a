# Removing a member makes `bill` fail for that day (open)

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** After `group remove` and SIGTERM, "page 1 has only its counts up to", and exit 1 for good.
- **Cause:** A gateway closes its page as it exits, and only its next run posts it. A removed member has none.
- **Fix:** None was tried. Stopping has to wait for a last post. Excusing the open page in `bill` would hide real gaps.
- **Test:** `CoordinatorTest.AGatewayThatStopsForGoodPostsItsLastPage`, expected to fail.
- **Cost, and what is left:** That period needs `--accept-incomplete`.
