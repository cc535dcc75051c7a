# `map keys`, `fetch` and `compare` each left something out

- **Found by:** An independent tester (a model), on maps. The last two were read in the code.
- **How it showed:** Old bills were unverified with the file of `map keys`. `fetch` refused an early map with a later quorum's file, and wrote a retired key's map over one that had the handover. A signer was not shown a new link's latency, or a new node's capacity and state.
- **Cause:** Each had its own, shorter form of a rule.
- **Fix:** `keys` and `fetch` use `keys_for_earlier_maps`, as `bill` does, and `fetch` uses `check_keeps_handovers`, as nodes do. New and old nodes share the comparison of states.
- **Test:** `test_maps_from_before_a_handover_verify_with_later_keys`, `test_fetch_keeps_a_map_whose_handover_the_coordinators_ignores` and `EnrolmentTest.AllThatANewNodeOrLinkHasIsListed`.
- **Cost:** `fetch --map-version` also fetches the newest map.
