# New hot folders keep the key in an old `map_file`, and hold every file for the real peer

- **Found by:** An independent tester (a model), on the hot folders' latest fixes. It came with [`Peer-Keys`](waiting-files-go-to-a-newcomer.md): 0.3.2 delivers these files.
- **How it showed:** A peer's key changed, and a later map was signed from scratch. The bank started on a new machine with its old `map_file`, and a file came before the current map did.
  The session was then `protected`, but that file and all later ones waited with `409 session_closing` and a notice.
- **Cause:** `follow_peers` saves the first keys that the gateway lists, though it has never reached that peer. `follow_peer_keys` takes up no unrelated key while a file waits.
- **Tried:** Nothing was built. The folders see a key, a file and an unrelated key, exactly as for a newcomer, whose file must wait. The gateway has reached neither, so its `another_firm` is false for both.
  Saving the first keys only once the session has caught up would tell some cases apart. But a file for a peer that new folders have never reached would then go to a newcomer, which is worse than a wait with a notice.
- **Way out:** Move all files out of `outbox/PEER` and `sending/PEER`, and put them back once `keys` has changed.
- **Test:** `MapFromScratch.AFileThatCameUnderAnOldMapFileGoesToTheSameFirm`, which is expected to fail, and then checks the way out. It calls `follow_peer_keys` as `follow_peers` does,
  so a fix in `follow_peers` must change those calls too.
- **Closed since:** The wait is right, since nothing tells the two firms apart. `relaymesh files release` now ends it, and keeps the order.
