# One relay's false word of a backlog kept a dead neighbour from being named

- **Found by:** reading [the fix for narrow relays](narrow-relays-are-refused-and-named.md), and then on virtual time.
- **Showed:** a relay was dead, and its other neighbours said so. One neighbour kept saying that its link to it was catching up, and it was never named.
- **Cause:** that word excused the far end for 20 s from all of its outages, and could be repeated.
- **Fix:** it no longer does once more than z other neighbours have had no answer for a minute.
- **Test:** `FalseBacklog.DoesNotKeepADeadNeighbourFromBeingNamed`.
- **Cost:** a starved relay that serves one link, and gives nothing on more than z others for a minute, is named. The liar still puts the name off for that minute.

## What no fix can reach

The same word begins the proof against that one link again, so a cut that needs it stays at `503`, and the liar is not named (`FalseBacklog.DoesNotPutOffARefusalForEver`).
Relays that run for a moment every 9 s do the same (`RelaysThatAnswerEveryNineSecondsDoNotPutOffARefusalForEver`). No batch is accepted or sent while they are silent.

Honest relays on very narrow links, or short of a processor, send just these messages, and must bring no `422`. The second test even uses honest code.
A limit on the word would have to outlast the slowest honest backlog, which is 8 MB at 30 kbit/s, or 36 minutes. A liar would then answer one trace in that time, so we built none.
