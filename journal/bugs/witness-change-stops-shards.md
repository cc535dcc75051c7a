# Making a member a witness stopped shards

- **Found by:** an independent tester (a model), on sites.
- **Showed:** south was down, but for one member that had restarted and waited for the other. `group add --witness` for a member of north succeeded, and 16 shards stopped.
- **Cause:** the guard counted the waiting member as one of the two that must be left to hold batches, since it answered.
- **Fix:** it counts those that will take part, as the guard of the votes did already. A removal has the same guard.
- **Test:** `TwoSites.NoHolderBecomesAWitnessForTheSakeOfAMemberThatCannotCatchUp`.
