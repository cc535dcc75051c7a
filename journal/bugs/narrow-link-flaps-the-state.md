# A very narrow link made a session's state flap

- **Found by:** the simulator, in overload seed 100000071.
- **Showed:** a session that could not avoid the link changed between `protected` and `degraded` 89 times in 30 s, each with a line in the log.
- **Cause:** each trace timed out, which closed the link, and was then answered late, which opened it.
- **Fix:** after a brief relapse the session stays `degraded`, and names the link, until it has been whole for 1.5 s (`Relapses`). Plans and resends go by the state of the moment, as before.
- **Test:** `MixedFaults.ASessionKeepsOneStateThoughALinkThatItNeedsIsVeryNarrow`.
- **Cost:** such a session says `protected` 1.5 s later.
