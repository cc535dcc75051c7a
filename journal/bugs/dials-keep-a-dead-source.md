# A gateway dials from a dead source address for 18 s

- **Found by:** an independent tester (a model), on networks.
- **Showed:** a bank that only dials out was last answered at its kernel's source address. That line ended, and a new map gave it a working address. Batches got `422` for 17.9 s more.
- **Cause:** a regression. [Keeping a neighbour's addresses through a new map](new-map-forgets-resolved-addresses.md) also kept which source had been answered, though the node's own address had changed.
- **Fix:** a map that changes either end's address makes a link that is down forget that source again.
- **Test:** `Dialler.LeavesFromTheAddressThatANewMapGivesThoughAnotherWasLastAnswered`.
- **Cost:** after such a map, a link that is down and needs the kernel's source spends 2 s on the map's address.
- **A regression:** at first every new map did that. Another tester (a model), on recent changes, published a new rate during an outage, at banks whose firewalls rejected the map's source. They took up to 6.7 s to see the repair.
  `Dialler.LeavesFromTheAddressThatWasLastAnsweredIfTheMapMovesNeitherEnd` shows it.

## With no new map

- **Showed:** the map's address dies and the kernel's route moves to a second one. Batches got `503`, and then `422` from 11 s until 15 to 19 s.
- **Cause:** once a source had been answered, `Dialler::is_turn_of_home` tried the other only after eight failures of 2 s.
- **Fix:** each knock is repeated from the other source, by a *scout* that never goes on to a hello. If the scout is answered and the attempt's next knock is not, a new attempt leaves from the scout's source.
  So the handshake still has one attempt at a time, and an older neighbour sees only one more caller.
- **Tests:** `Dialler.TriesTheOtherSourceAtOnceWhenTheOneThatWorkedFallsSilent` and `TwoSources.*`. On real processes in network namespaces, batches with `wait=1` were turned away from 1.3 s to 19.2 s. Now none is, nor when the first address returns and the second dies.
- **Cost:** a node with two sources sends ten knocks a second to a neighbour that it has lost, and not five. One with a single source opens and closes a socket at each knock to find that out.
  If loss takes several knocks in a row and spares the scout's, a link that was silent is made anew, and loses what it held.
- **Tried first:** a scout that began with the second knock, and two more knocks before the change. One batch still got `503`.
- **Weighed, and not built:** taking turns from the first failure. A node would see the end of a short outage up to 1 s later, and [such turns have broken the 2 s promise before](two-lines-bring-a-refusal.md).
