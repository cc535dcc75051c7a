# Relays that started with no network in a key rotation kept batches refused for 2.9 s

- **Found by:** an independent tester (a model), on the transport.
- **Showed:** the last refusal came up to 2.9 s after the repair, where 2 s are promised.
- **Cause:** a node that is unheard after its start tries its other key alone. Its neighbours knocked under one pair of keys for each attempt of 2 s. And a gateway took its last answer on which key a relay holds as good for 10 s.
- **Fix:** each knock takes the next pair, and the handshake goes on under the one that is answered. That alone left 2.5 s. A gateway now also asks again once a link into the relay fails.
- **Tests:** `Paths.OneAttemptKnocksForEachOfTheNeighboursKeys` and `ListedKeys.ARelaysOtherKeyIsFoundWithinTwoSeconds`.
- **Cost:** in a rotation, a neighbour that is over 0.2 s away and lacks one of the keys may count a failed handshake, and log `link_refused` once.
