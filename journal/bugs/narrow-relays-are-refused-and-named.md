# Honest relays that were very narrow or starved brought a `422`, and were named

- **Found by:** A review of our own limits. [The first fix](moving-backlog-brings-a-refusal.md) missed these cases.
- **How it showed:** On virtual time, a burst of 20 MB met relays whose links carried 0.3% of their rented rate or less. From 11 s on the session was `infeasible`, while generations kept arriving. One such relay alone was named after 20 s.
- **Cause:** A link takes up to 8 MB at the rented rate before it learns the true one, and a trace waits behind that. Only an answer could show that a link works, and none came for a minute.
  The link's sending end saw its bytes being taken all along, and had no way to say so.
- **Fix:** A hop's report now says that its link is catching up (`BacklogWatch`). The gateway takes that as it takes a late answer: the proof of an outage begins again. It also puts off the name.
  It is an extension, which older gateways skip. Older relays do not send it.
- **Tests:** `HonestRelays.OnVeryNarrowLinksBringNoRefusal`, `OnVeryNarrowLinksAreNotNamed`, `AreNeitherRefusedNorNamedIfTheSendersOwnAnswerNoTestAtAll` and `AreNeitherRefusedNorNamedIfTheirNeighboursKeepReportingThem`. `ThatStopWithABacklogAreRefusedInTime` keeps the right `422`.
- **Cost:** A bad relay that says so falsely, or reads very slowly, is not named for its silence, and more than z of them bring `503` and not `422`. Their links are closed as before, and spoilt symbols still name them. Answering late already gave them as much.

| 30 runs of two minutes: one relay or a tier, at 0.3% to 0.003% of 1 Gbit/s | With a wrong `422` or name |
|---|---|
| Before | 15 |
| After | 1, for 3 s. Those links of 30 kbit/s delivered no byte of their streams for 15 s, and closed |

## A wrong guess

We thought that starved relays stop acknowledging datagrams. The virtual link did, since it handed over all its frames before it acknowledged any, which took up to 26 s.
The real link stops after 0.5 ms, and the virtual one now does too. Three relays on 0.02% of a core were still refused and named without the fix.

## What no fix can reach

A relay that gets nothing done for 10 s sends no packet in that time, and neither does one that is paused or cut off. So every other node has the same history in both cases, and must answer alike.
For the second, a `422` after 10 s and a name after 2.5 s are promised. Answering `503` to both would mean that a cable that is cut never makes a session infeasible, and a longer limit only moves the line.
The relay's first answer ends the refusal, and no batch is lost. That is now a stated limit, and `HonestRelays.ThatTakeNothingForTenSecondsHaveFailedUntilTheyRunAgain` shows it.

Near that line, three relays on 0.02% or 0.01% of a core were still refused after 69 to 110 s of the burst, and some named. Their neighbours had seen no backlog move for 10 s, though some datagrams were acknowledged.
A relay that stalls on purpose shows just that. We did not trace why they took nothing from those links for so long.
