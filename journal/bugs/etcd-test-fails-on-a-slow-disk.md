# The etcd test failed whenever a sync took over 200 ms

- **Found by:** CI, twice.
- **How it showed:** `EtcdRegisterTest.MovesOnFromADeadEndpointAndFromOneThatOnlyAccepts` threw "Bad expected access". Beside
  three writers that sync 800 MB at a time it failed 1 run in 60.
- **Cause:** A call that etcd has not answered in 200 ms also goes to the next endpoint, and a swap that went to several and lost
  can only say that it does not know. That answer is right. The test demanded a plain "no" of its third swap, and so that etcd
  sync within 200 ms.
- **Fix:** The register takes the clock that says when an endpoint is slow. The test stops that clock for the third swap, and
  asserts what it did before. Under the same load 100 runs of 100 pass.
- **Test:** The same one.
- **Cost:** None.
- **What failed, and what is left:** An earlier guess was a race for ports. Pausing etcd for 250 ms at a time did not show it,
  since all three swaps fitted into one gap between pauses.
