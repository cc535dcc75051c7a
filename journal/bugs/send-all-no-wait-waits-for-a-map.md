# `send --all --no-wait` waited for a map, and did not say so

- **Found by:** an independent tester (a model), on the fix for [a peer left out](send-all-leaves-out-a-peer.md), which caused it.
- **Showed:** At a gateway that lacked the newest map, the command still ran after 60 s, and said only "2 of 2 peers are done".
- **Cause:** It waited for a complete list of peers whatever its options, and its progress line knew nothing of that.
- **Fix:** With `--no-wait` it spools for the known peers and asks for the list again. If that is still incomplete, it fails with "there may be more peers". Otherwise the progress line says that it waits for the map.
- **Test:** `test_a_gateway_whose_map_is_old_does_not_take_its_peers_for_all`.
