# Dead relays that were neighbours gave neither delivery nor `422`

- **Found by.** An independent tester (a model), on sessions and random maps.
- **How it showed.** At z = 2, three relays with links between them were killed 2 s apart. The session stayed `degraded` for as long as they were
  down, accepted every batch and delivered none.
- **Cause.** A round tests only z+2 links into a closed relay, the oldest failures first. Two of those came from the other dead relays, so no test could
  reach them, and they kept their places for ever. The live link that would have proved the cut was never tested.
- **Fix.** Links with no fresh result take turns at the places that are left.
- **Test.** `Feasibility.ACutIsRefusedThoughItsDeadRelaysAreNeighbours`.
- **Cost.** None: a round has as many tests as before.
