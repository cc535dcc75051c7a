# Many slow readers erased batches that had receipts

**Found by** an independent tester (a model), on stores, by reading. With no fault, 65 slow readers of 1,000 tiny batches made the receiver punch those out of its disk.

**Cause.** A block's holders were counted in 16 bits with no check, and 65,534 also meant "unused". Each download holds each of its batches.

**Fix.** The count has 32 bits, and is checked. Each holder has an extent in memory, so it cannot come near the marks. No other count in the store is under 64 bits.

**Cost.** 8 kB more of memory for each full segment.

**Test.** `Segments.ABlockIsNoGarbageHoweverManyHoldIt`.
