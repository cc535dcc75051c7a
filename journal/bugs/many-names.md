# Many names froze a gateway, and under a cap on memory it could not start again

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** every name was in memory, and in each snapshot of the journal.
- **Fix:** older names are archived: see [names-on-disk.md](../names-on-disk.md). It came with the rest of 0.3.0, and the first
  case passes.
- **Test:** `Archive.OlderNamesLeaveTheJournalAndStillAnswerAsBefore` and
  `Archive.ARequestForAnArchivedNameHasItReadOffTheLoopAndNoOtherWaits`. They check the design, not a time or a size.
- **A lead:** a small batch in a backlog once took 750 bytes of memory. A sender now grew from 87 to 91 MiB between 200,000 and
  600,000 pending batches.
