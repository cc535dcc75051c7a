# An inbox that was full of names told its bank to collect

- **Found by:** An independent tester (a model), by reading.
- **How it showed:** With the vault off and `max_names` reached, the advice was to collect, though all was collected.
- **Cause:** Such an inbox keeps collected names for its sender, and there was one message for every lack of room.
- **Fix:** The status and the log name the two settings that help.
- **Test:** `OldDisk.AnInboxThatIsFullOfTheNamesKeptForThatSaysSo`.
- **Cost:** None.
