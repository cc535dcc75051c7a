# An owner that had lost a sender's relays kept its shard for good

- **Found by:** An independent tester (a model), on the latest fixes to groups.
- **How it showed:** The owner lost two of four relays, the only ones that one sender used. That sender got no receipt, though the other members reached every relay.
- **Cause:** A new rule kept a shard in place while one of its senders was away. The cut made the sender seem away, and so forbade the move that would mend it.
- **Fix:** A member that reaches fewer relays than another waits for no absent peer.
- **Test:** `Ailing.AnOwnerThatLacksARelayWaitsForNoPeerThatSeemsAbsent`.
- **Cost:** If a peer really is away then, the new owner answers `503` for it until it returns.
