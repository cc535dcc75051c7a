# Hot folders sent a departed bank's waiting file to another firm that got its id

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** a bank left, and a file waited in `sending/`. A map that was signed from scratch gave the id to another firm, which then got the file.
  `map sign --previous` refuses such a map.
- **Cause:** only the store's book remembered the firm, and only once it had held a batch. A lost disk forgot it. The folders kept no identity of the peer.
- **Fix:** an outbox's book remembers a firm that it has reached, though it is empty. For a lost disk, the folders keep the peer's keys from `GET /v1/peers`, and state them in each upload
  as `Peer-Keys`. The gateway takes the batch only if the map knows one of them, as current, former or revoked, so a rotation or a return needs nobody. It checks
  again as it accepts the batch, so no change of map fits in between. The folders take up unrelated keys only while no file waits.
- **Test:** `NewcomerTest` in `tests/api/folders_test.py`: on the same disk, on an empty one, and for a bank that left, returned and rotated its key unseen.
- **Cost:** a field and a header in the API, and a small read for each group of files. A bank that gets new keys in a map from scratch is refused by peers that never sent
  to it too, until the map lists a key that it had, as it was by those that did.
- **Limit:** the folders cannot know a firm that left before they were upgraded, nor tell a newcomer in a map of format 1, which keeps the old firm's keys. The book covers both, unless its disk is lost as well.
- **Later fixed:** [a `keys` file that was tidied away](tidied-keys-let-a-file-go.md).
- **Still open:** [folders with no copy of the keys](folders-without-keys-trust-a-newcomer.md), and [new folders on an old map](new-folders-keep-an-old-maps-key.md).
- **Wrong guesses:** an empty outbox first kept the keys of any map. A new disk with an old `map_file` then refused its real peer, as an independent tester (a model) showed. And the folders first replaced their keys with the newcomer's. An independent tester (a model) then undid a thief's map, and files for the real peer waited for good.
  Keeping both firms' keys then let [the first get the second's file](second-firms-file-goes-to-the-first.md).
- **Rejected:** to hold every file that gets `404 unknown_peer` would miss folders that were stopped meanwhile, and would fail files whose session returns.
- **Closed since:** With no record of the firm, files wait for `relaymesh files release`. The extended attribute is gone.
