# A process that slept through its clone's start and a key rotation answered `422`

- **Found by:** the history checker, twice, on a busy machine.
- **Showed:** 0.4 s after it resumed, the old process called its session infeasible, and named all its own relays.
- **Cause:** the relays kept the clone's proof under the old key, which the process could no longer check. Each dismissal then counted as a refused dial, which is hard evidence.
- **Fix:** a relay asks for the proof afresh whenever the old process dials, and a dismissal is no evidence against the relay.
- **Tests:** `Rotation.AnOldProcessThatSleptThroughItIsSupersededUnderTheNewKey`, `Links.ANeighboursWordAloneSupersedesNoOne`.
- **Cost:** one renewal for each such dial.
