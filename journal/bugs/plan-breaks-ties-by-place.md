# `plan` showed other routes than the mesh ran

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** A relay was added in the middle of `nodes.csv`, and two routes cost the same. `plan` chose two carriers, and `--each carrier` said that no loss stalls the session. The mesh signed from that folder used one carrier for both routes.
- **Cause:** Ties fell by the nodes' places. `plan` took those from the file's order, and a map keeps the places of the map before it. An earlier fix had sorted only the links.
- **Fix:** `plan`, `map compare` and the coordinator all allocate with the nodes in the order of their names. Giving `plan` the map would have left its default wrong, and nudging prices would not decide a tie inside the LP's tolerance.
- **Test:** `PlanCommand.BreaksTiesAlikeInAnyOrderOfTheNodes`, and `Allocation.ByNameIsSoundInTheNetworksOwnPlacesWhateverTheTrailsKnew`.
- **Cost:** Tied routes may change once, with the coordinator's upgrade. A map that adds a node shifts the places in the coordinator's trails, so it searches again for most sessions. Its stripes still come first.
  A gateway with no advice plans for itself, and may break a tie otherwise.
