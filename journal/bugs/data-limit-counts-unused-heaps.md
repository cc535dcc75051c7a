# A gateway aborts under a data limit of six times its memory

- **Found by:** an independent tester (a model), on limits and load.
- **How it showed:** Under `prlimit --data=500000000`, a busy gateway died of `std::bad_alloc` with 83 MiB resident.
- **Cause:** That limit counts every page that could be written. The first small heap mapped 256 MiB at once, each further thread's 66 MiB, and the heap of large buffers 2 GiB if it could.
- **Fix:** Both kinds of heap lie in a `Region`, which reserves addresses with no access and opens them a huge page at a time. A heap that cannot grow leaves the block to `malloc`.
- **Cost:** One `mprotect` for each 2 MiB of a heap's peak.
- **What is left:** The limit also counts each thread's stack, and each heap's peak. A gateway that does reach it still aborts.
- **Test:** `test_a_gateway_runs_under_a_data_limit_of_several_times_its_memory`.
