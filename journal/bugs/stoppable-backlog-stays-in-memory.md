# The backlog of a stoppable channel stays in memory with its properties (open)

- **Found by:** an independent tester (a model), on operations.
- **How it showed:** While the peer was down, four stoppable channels each took 40,000 batches of one byte with 3.8 kB of properties. The gateway grew to 711 MiB, and to 1,643 MiB at a restart. With plain channels it took 142 and 91 MiB.
- **Cause:** `Book::last_archivable` stops at the last receipt of a stoppable channel, since a later batch's fate may change. The limit of 100,000 pending batches is for each channel, and counts no bytes.
- **Fix:** None was tried. Counting properties against the spool does not bound this, since the spool's default is 1 TiB.
- **Test:** `test_the_properties_of_a_stoppable_backlog_do_not_stay_in_memory` is expected to fail.
