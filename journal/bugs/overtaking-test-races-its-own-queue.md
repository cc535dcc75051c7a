# The test of overtaking raced the thread that empties its queue

- **Found by:** A developer (a model), while running the tests beside a build.
- **How it showed:** `MemberNetworkTest.AShortMessageOvertakesAnotherChannelsBulk` saw the short message arrive last, once.
- **Cause:** The test queued 100 MB from one thread while two others sent and read it. If the first was held up, the bulk had gone
  before the short message was queued, and there was nothing to overtake.
- **Fix:** The test reads the far end on its own thread, so nothing is read until all is queued. It sends through `MemberNetwork::send`, which a first fix had bypassed. It now
  demands that the short message be in the first half, where it used to demand only that it not be last.
- **Test:** The same one.
- **Cost:** None.
- **Wrong guess:** That reading on the test's thread was enough. `send` only hands over to the sending thread, and when that was starved the
  reader kept its queue empty, in 1 run of 48. The test now waits until that thread has queued everything. 600 runs of 600 then passed under load.
