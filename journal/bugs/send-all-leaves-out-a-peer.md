# `send --all` at a restored gateway left out a peer, and succeeded

- **Found by:** an independent tester (a model), on backups and upgrades.
- **Showed:** With a backup older than a session, and the coordinator down, the command exited with 0.
- **Cause:** `GET /v1/peers` answered from the old map, though the gateway knew that a later one existed.
- **Fix:** The list says whether it is `complete`. The command sends to the peers that it knows, asks again each round, and succeeds only with a complete list. `--to` no longer denies a peer from such a list, and a bundle's seals say `catching_up`.
- **Test:** `test_a_gateway_whose_map_is_old_does_not_take_its_peers_for_all`.
- **Turned down:** `503` for the list. The hot folders would then stop for every peer whenever a map is late.
