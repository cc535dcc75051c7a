# Upgrading a group from 0.3.3 stops its spooling for a peer that is down

- **Found by:** an independent tester (a model), on mixed releases.
- **Showed:** from the first member's upgrade, that peer's batches and empty polls got `503`, until the peer returned.
- **Cause:** an owner on 0.3.3 gives no [briefing](../briefings.md), so its successor cannot know that the chains were compared. A rolling restart of 0.3.3 does the same.
- **Why no fix is safe:** to its successor, an owner on 0.3.3 that has compared looks the same as one that has waited for the peer ever since a restore. Taking it for briefed numbers batches again, as the model shows (`no-compare_first`).
- **Test:** `Stalls.NoneForAPeerThatIsDownAsAnOutdatedOwnerIsUpgraded`, which is expected to fail. Its old owner is this release's code with the briefing left out.
