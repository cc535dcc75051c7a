# With a commit, standby sessions were planned onto a link at 160%

- **Found by:** an independent tester (a model), on plans and bills.
- **How it showed:** two standby sessions of 40 Mbit/s shared a link of 50. Neither was called slowed, and each got 24.
- **Cause:** the allocator plans at prices that commits have discounted, and reserved each session's whole rate on the stripe that was cheapest at those. Gateways send on the one that is cheapest at the map's prices.
- **Fix:** a repriced network keeps the map's prices, and `standby_route` always goes by them. So the search for the discounts now also counts the traffic where it will run.
  To name the route in the advice would have spent the commit better, but gateways of earlier releases would not heed it.
- **Test:** `cases_plans`.
- **Cost:** none in the running mesh.
