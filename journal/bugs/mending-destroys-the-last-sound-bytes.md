# Mending still destroyed the last sound bytes, in two ways

- **Found by:** an independent tester (a model), on the mending of damaged copies.
- **Showed:** both holders were damaged and the follower was sound. The batch ended on no disk, and its session answered `507`.

| Cause | Fix | Test |
|---|---|---|
| A mending began by removing the files that its source lacked, before the source was read | They stay until the first comparison, which waits for that | `SoundFollower.KeepsAFileThatTheSecondHolderHasLost` |
| A member that fell silent during a repair counted as asked | It is asked when it returns | `SoundFollower.IsAskedAgainIfItWasSilentInARepair` |
