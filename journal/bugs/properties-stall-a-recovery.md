# Properties stall the recovery of a sender's names

- **Found by:** an independent tester (a model), on properties and lost disks.
- **How it showed:** With 70,000 names of 4 kB of properties, a sender on a new disk still refused every batch after 140 s. The names came at 3 MB/s for 256 MiB, and then at 75 kB/s.
- **Cause:** A peer may draw 16 times what it has here in an hour. That counted 100 bytes for each name, but the peer was charged for the properties too.
- **Fix:** Names count as what their slices and their properties in memory take, if that is more.
- **What is left:** They still come at 3 MB/s, which is what the links allow one bank's answers.
- **Test:** `BatchProperties.CountInWhatASenderMayDrawToRecoverItsNames`, on virtual time, and `test_properties_do_not_stall_the_recovery_of_names`.
