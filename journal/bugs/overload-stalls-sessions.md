# An overloaded mesh stalls sessions, slows them and doubts sound routes (open)

- **Found by:** the simulator's overload series, and the hostile close.
- **How it shows:** With at most z relays at fault, a session delivers nothing for over 2 s, falls behind its reserved rate, or answers `503`. Rarely the whole mesh carries under 60% of what it could.
- **Cause:** A node that is far behind looks like one that has failed. [The stalls' own file](../overload-stalls.md) has what was traced and tried. No fix was tried for the other three.
- **Tests,** all expected to fail: `Overload.StallsNoSessionWithinZ`, `StallsNoSessionWithinZInAHostileClose`, `LeavesEachSessionItsReservedRate`, `RefusesNoBatchWhileHonestRelaysAreFarBehind` and `CarriesMostOfWhatTheMeshCould`.
