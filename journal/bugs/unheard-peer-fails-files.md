# A member's crash put an unsent file in `failed`

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** the owner and the folders died during an upload. The file failed and the next passed it, though the peer had run throughout.
- **Cause:** a new owner gives an empty `peer_epoch` until it has heard from the peer. The folders took that for a changed one.
- **Fix:** such files are undecided, and the position keeps the old `peer_epoch`. One that the gateway lacks waits, with those behind it, until the peer has answered.
- **Test:** `AnswerLost.TheFileWaitsInItsPlaceUntilANewGatewayHasHeardThePeer`, and `TheFileIsHeldIfTheGatewayAndItsPeerHaveBothRestarted` for the other answer.
- **Cost:** one more field in `position.json`. If the peer's shard moves to a member of 0.3.3 at that moment, the files wait until it upgrades, or the first is removed from `sending`.
- **Still open:** later files pass one that nobody can vouch for. The plan is a private note for each such file in `failed`. It holds back higher numbers, gives the file its number again if it returns, and ends when the gateway has or has dropped the batch.
