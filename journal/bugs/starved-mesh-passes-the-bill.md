# `mesh_overload` can break promise 5 (open)

- **Found by:** that test, once.
- **Showed:** on one core, 184 of 665 generations were resent, and the bill was 1.23 of the optimum.
- **Cause:** the resends, which were 13.5% of the bytes. Why there were so many is not traced.
- **Tried:** 24 more runs of each release passed. 0.4.0 billed 1.05 to 1.13, and 0.4.1 1.06 to 1.15.
- **Tests:** `SteadyBill.IsNearTheOptimumWhileABacklogDrains` and `Overload.ResendsNothingWithinZ` show faults of this kind, and are expected to fail.
