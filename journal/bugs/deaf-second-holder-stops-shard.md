# A firewall on one member stopped every shard of which it was second holder

- **Found by:** an independent tester (a model), on groups under faults.
- **Showed:** with inbound connections to one member dropped, the two others answered `503 no_owner` for as long as that lasted.
- **Cause:** its heartbeats still came, so it counted as prompt, and was chosen again after each stalled feed.
- **Fix:** a member is prompt only if its heartbeat says that it hears this one, and only a prompt one is fed.
- **Test:** `Ailing.ASecondHolderThatHearsNobodyIsReplacedThoughItIsHeard`.
- **Cost:** none.
