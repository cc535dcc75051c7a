# A short vault let go of names that the sender still needed

- **Found by:** an independent tester (a model), on client histories under faults.
- **Showed:** the receiver kept names and receipts for less time than its sender, and reached `max_names`. After the sender was wiped, a repeat was delivered twice.
- **Cause:** a name that goes early stays in the vault as if it had gone on time. That time left out what the inbox adds for its sender.
- **Fix:** it counts that too, and a volume's date never goes back.
- **Test:** `OldDisk.AReceiversShortVaultLetsNoNameGoBeforeTheSenderWould`.
- **Cost:** none.
