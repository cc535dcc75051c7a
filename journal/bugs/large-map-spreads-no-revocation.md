# No revocation spread over the links in a very large map

- **Found by:** an independent tester (a model), on pages that contradict each other.
- **Showed:** a root of over 4 MiB was not passed on, as with 10,000 nodes that have each had 13 keys. A coordinator could then keep a revocation from a node.
- **Cause:** a root had to fit one frame.
- **Fix:** it goes in pieces. A node of 0.4.0 refuses the first piece, and stays behind as before.
- **Test:** `KeySpreaderTest.ARevocationSpreadsThoughTheRootOutgrowsAFrame`.
- **Cost:** a neighbour that was asked can make a node hold a map's 64 MiB, and not 4.
- **Wrong guess:** that 100,000 sessions would pass 4 MiB. They take 1.6 MB.
