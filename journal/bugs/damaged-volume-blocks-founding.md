# One damaged volume of old receipts stopped `group create`

- **Found by:** An independent tester (a model), as a lead.
- **How it showed:** On real processes, `group create` failed with "is damaged", as it would have until those receipts expired, ten years on.
- **Cause:** The copy needed every byte of the store, though no batch depends on a volume.
- **Fix:** The copy has a mark in its place. Its page of receipts gets `507`, and a sender that needs its names waits, as before the group.
  Leaving it out would have hidden the loss from both. Copying the damage would have failed every member's store at each read.
- **Test:** `Vault.AStoreWithOneCanBecomeAGroupsAndStillTellsOfIt`.
- **Cost:** `store check` finds no damage in the copy. A member of 0.3.1 refuses that page too, but does not warn a sender.
