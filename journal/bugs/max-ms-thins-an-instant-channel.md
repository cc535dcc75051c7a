# `max_ms` took an instant channel's extra protection

- **Found by:** an independent tester (a model), on routes. With three quick relays and a cheaper slow one, the channel survived z bad relays instead of z+1.
- **Cause:** `short_stripes` took the cheapest routes, and gave up if one was too slow.
- **Fix:** It raises the price of time until they are quick enough, as the search for a session's usual stripes does.
- **Cost:** Up to seven more searches, only if the cheapest routes are too slow.
- **Test:** `test_an_instant_channel_takes_the_routes_that_are_in_time`.
