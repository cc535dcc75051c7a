# `clearing` thins a surplus on a full machine

- **Found by.** The lab's own verdict.
- **How it showed.** On 32 cores that `clearing --patience 30` fills, one or two of the sampled generations arrived with too little surplus, in one run of nine.
- **The question for a large machine.** Where do the missing symbols go? Eight cores cannot hold the map. So it ran on one machine of 32, with every second generation followed. Three runs had 8, 172 and 799 thin ones, of about 26,000.

All that were printed were to or from the hub that the workload kills at 18 s. Two causes are fixed.

| Cause | Fix | Test |
|---|---|---|
| Symbols had waited up to 14 s for the starved hub, and were lost when it was killed. The lab excused a gateway's death only within 2 s of the launch. It meant to follow waiting symbols to a later death, but added that to a set that holds only relays | A generation is not judged if its missing symbols were still waiting at a gateway, or for it, when it died | `ReportTest.ALaterKillOfTheReceiverExcusesOnlyTheSymbolsThatWereStillOnTheirWayToIt` |
| The hub's uplink dropped symbols as `unknown_plan`. Past its bank's ration, a plan waited with other control frames for 5% of the link, so its symbols overtook it by more than the second for which they are held. That this is what those runs met is inferred from the drops | Such a plan goes to the head of its own session's queue | `ControlQueue.LetsNoSymbolsOvertakeTheirPlanThoughTheirBankIsPastItsRation` |

- **Cost.** A bank's plans beyond its ration take their sessions' share of a busy link. The hostile close ran four seeds in turn on a machine that was short of processors, with this and the other fixes since 56b589d5. It billed 0.515 to 0.524 of three copies against 0.514 to 0.523, and its p99 was 27 to 42 s against 29 to 39.
- **Wrong guess.** That the hub's link had closed by itself. The first mending of the lab also allowed only a moment between the death and the note of the loss, and starved relays took up to 13 s.

## Still open

With both fixes, seeds 22102, 31001 and 31002 had 0, 3 and 0 thin generations, of about 42,000 each. That machine carried twice as much as the first, so the counts do not compare.
The three left the hub within 5 ms, and its uplink still dropped frames as `unknown_plan`. So overtaking is not the only way to lose a plan, and may not have been what the first runs met.
A lead, by reading: a relay keeps 8 MiB of one bank's plans, and holds symbols for only a second while it asks for one that it has forgotten. A starved hub can take longer to answer.

No test shows it, since it needs the whole map and a full machine.
