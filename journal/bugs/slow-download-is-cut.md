# A slow reader's download ended short

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** At 80 kB/s, batches of about 4.1 MB ended short of their length. At 16 kB/s on a kept connection, all
over 4 MB did.

**Cause.** An answer counted as written once its end was queued in the process, and the connection closed 10 s later.
The 60 s of patience were renewed only when the socket became writable, which takes a third of its buffer.

**Fix.** When a connection's time is up, it asks the kernel when the other end last took any bytes. While some are left
and that was within the patience, it goes on.

**Test.** `tests/http/slow_reader_test.cc`.

**Cost.** A reader so slow that its own kernel opens no window for 60 s still counts as silent.
