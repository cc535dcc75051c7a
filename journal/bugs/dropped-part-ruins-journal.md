# A start on a full disk without a segment ruined the journal

- **Found by:** an independent tester (a model), on the upgrade, backups and damage.
- **Showed:** a receiver started with its disk full, and without the segment of a half-received batch. The batch came again and got its receipt. The next start, `store check` and `store salvage` all failed with "holds a record that makes no sense".
- **Cause:** the part was dropped before the store opened, and the store threw that record away, expecting to write a snapshot. With no room it kept the old journal, where the new part then read as more of the old one.
- **Fix:** the changes are thrown away only once the snapshot is written. For stores that are already so, a record that lists all of its part's chunks starts the part again.
- **Test:** `Damage.APartThatIsDroppedAtAStartOnAFullDiskIsDroppedInTheJournalToo` and `Damage.AJournalOpensThoughItLacksTheDropOfAPart`.
- **Cost:** none.
