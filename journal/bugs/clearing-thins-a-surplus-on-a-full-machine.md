# `clearing` thinned a surplus on a full machine

- **Found by.** The lab's own verdict.
- **How it showed.** On 32 cores that `clearing --patience 30` fills, one or two of the sampled generations arrived with too little surplus, in one run of nine.
- **The question for a large machine.** Where do the missing symbols go? Eight cores cannot hold the map. So it ran on one machine of 32, with every second generation followed. Three runs had 8, 172 and 799 thin ones, of about 26,000.

All that were printed were to or from the hub that the workload kills at 18 s. There were two causes.

| Cause | Fix | Test |
|---|---|---|
| Symbols had waited up to 14 s for the starved hub, and were lost when it was killed. The lab excused a gateway's death only within 2 s of the launch. It meant to follow waiting symbols to a later death, but added that to a set that holds only relays | A generation is not judged if its missing symbols were still waiting at a gateway, or for it, when it died | `ReportTest.ALaterKillOfTheReceiverExcusesOnlyTheSymbolsThatWereStillOnTheirWayToIt` |
| The hub's uplink dropped symbols as `unknown_plan`. Past its bank's ration, a plan waited with other control frames for 5% of the link, so its symbols overtook it by more than the second for which they are held. That this is what those runs met is inferred from the drops | Such a plan goes to the head of its own session's queue | `ControlQueue.LetsNoSymbolsOvertakeTheirPlanThoughTheirBankIsPastItsRation` |

- **Cost.** A bank's plans beyond its ration take their sessions' share of a busy link.
- **Wrong guess.** That the hub's link had closed by itself. The first mending of the lab also allowed only a moment between the death and the note of the loss, and starved relays took up to 13 s.
