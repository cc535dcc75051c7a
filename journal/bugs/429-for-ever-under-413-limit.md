# A batch of the size that `413` named got `429` for ever

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** on an empty disk of the gateway's own, "at most 102961152 bytes" was followed by "Try again once it has more space".
- **Cause:** that size came from the whole disk, as if the gateway's journals, names, vault and ledger were another program's, and would go.
- **Fix:** the journals, names and vault are counted, and a 64th of the disk is allowed for its other files. The size is rounded down, so that it stands while the journal grows.
- **Test:** `Room.ABatchOfTheSizeThatARefusalNamesFitsADiskThatNoOtherProgramUses` and `Room.ADisksOwnNamesAndReceiptsDoNotMakeTheSizeThatARefusalNamesTooLarge`.
- **Cost:** the largest batch is under 1% smaller, and up to 3% on a shared disk.
- **A second fix:** the ledger, maps and audit log had only that 64th, so a large ledger brought the bug back. The gateway now measures them once a minute, off the loop, where they share the store's disk.
  Nothing else in `data_dir` counts, since a passing file would then give a final `413`. `test_a_batch_of_the_size_that_413_names_fits_beside_a_large_ledger` shows it on a real disk.
