# `send --to` refused a token for just those peers

- **Found by:** an independent tester (a model), on the commands.
- **Showed:** `403`, and nothing was sent.
- **Cause:** it listed all peers first, which such a token may not.
- **Fix:** if the list is refused, it goes on with the named peers.
- **Test:** `test_a_token_for_some_peers_sends_to_those`.
