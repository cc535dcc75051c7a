# Upgrading a group from 0.3.3 stops its spooling for a peer that is down (open)

- **Found by:** an independent tester (a model), on mixed releases.
- **Showed:** from the first member's upgrade, that peer's batches and empty polls got `503`, until the peer returned.
- **Cause:** an owner on 0.3.3 gives no [briefing](../briefings.md), so its successor cannot know that the chains were compared. A rolling restart of 0.3.3 does the same.
- **Tried:** nothing. It has no test.
