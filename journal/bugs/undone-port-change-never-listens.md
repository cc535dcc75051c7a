# A node never listened again after a change of its port was undone

- **Found by:** an independent tester (a model), on the transport.
- **Showed:** one map moved relays to another port, and the next moved them back. They logged `listen_failed`. Once a bank that only dials out had restarted, its batches got `422` with every node running.
- **Cause:** the node's own links still held the old port, and a bind that failed was never tried again.
- **Fix:** a listening socket stays open while links that came from it do, and is used again. Any other failure is tried again each second, and a name is looked up off the loop.
- **Tests:** `Paths.ANodeListensOnItsOldPortAgainThoughALinkStillUsesIt` and `ANodeListensOnANewPortThatWasTakenOnceItIsFree`.
- **Cost:** while such links last, a dial to the old port goes unanswered, and is not refused.
