# A gateway dials from a dead source address for 18 s (partly open)

- **Found by:** an independent tester (a model), on networks.
- **Showed:** a bank that only dials out was last answered at its kernel's source address. That line ended, and a new map gave it a working address. Batches got `422` for 17.9 s more.
- **Cause:** a regression. [Keeping a neighbour's addresses through a new map](new-map-forgets-resolved-addresses.md) also kept which source had been answered, though the node's own address had changed.
- **Fix:** each new map makes a link that is down forget that source again.
- **Test:** `Dialler.LeavesFromTheAddressThatANewMapGivesThoughAnotherWasLastAnswered`.
- **Cost:** after a new map, a link that is down and needs the kernel's source spends 2 s on the map's address.

## Still open

- **Showed:** with no new map, the map's address dies and the kernel's route moves to a second one. Batches get `503`, and then `422` from 11 s until 15 to 19 s.
- **Cause:** once a source has been answered, `Dialler::is_turn_of_home` tries the other only after eight failures of 2 s.
- **Weighed, and not built:** taking turns from the first failure. In every short outage, a node would then spend a third of its time on a source that may never work, and see the repair up to 1 s later.
  [Such turns have broken the 2 s promise before](two-lines-bring-a-refusal.md). Dialling from both sources at once has no such cost, but the handshake keeps one attempt at a time.
- **Test:** `Dialler.TriesTheOtherSourceAtOnceWhenTheOneThatWorkedFallsSilent`, expected to fail.
