# `group create` pauses a gateway that has a stoppable backlog (open)

- **Found by:** an independent tester (a model), on upgrades, backups and groups.
- **How it showed:** Twelve stoppable channels each held 95,000 batches for a peer that was down. During `group create`, another peer's receipts were 4.2 s apart, and memory went from 0.5 to 1.6 GB. With ordinary channels the gap was 0.4 s.
- **Cause, from reading the code:** Pending batches of a stoppable channel are never archived, so all are in the journal. `Control::start_as_founder` stops serving, and then reads that journal, revisits each pending batch, writes the shard's journal and reads it again.
- **Fix:** None was tried.
- **Test:** None yet.
