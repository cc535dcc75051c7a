# An idle session accepted batches across a broken cut during a new handshake

- **Found by:** a model, which checked a stated limit: that a broken cut takes "1.2 s more after a gateway starts" to notice, where 3 s are promised.
- **Showed:** on virtual time, the maps of `RandomAnswers` had their cuts broken, and a gateway restarted from 0.4 s before to 6 s after. With 1,500 seeds, a sender that restarted accepted nothing late, once it had connected. Before that it answers `503 catching_up`.
  When the receiver restarted, 2 seeds gave a `202` during the handshake, 3.6 and 4.0 s after the break.
- **Cause:** a check of the routes needs a connection, and a session with none accepted every batch that it had no reason to refuse. An idle one may not have looked for many seconds.
- **Fix:** if neither a check nor traffic has shown the routes for 3 s, a new batch waits for the handshake, and then for the check. The wait for the handshake ends if the peer is missed, and after 5 s in any case, by when its routes have been tested.
- **Test:** `RestartedPeer.GetsNoBatchAcceptedAcrossABrokenCutDuringItsHandshake`, with two controls beside it.
- **Cost:** such a batch gets its `202` a handshake and a check later, and up to 0.1 s more.

In 3 more seeds, no route to the restarted peer worked at all, and batches were accepted for under a second. Two earlier runs of that form were traced: the peer was taken for gone, as it had been for a moment, and [batches for such a peer are spooled](../../docs/contributors/failures.md#a-silent-peer).
