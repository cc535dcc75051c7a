# With 39 busy sessions that count carriers, batches crossed a broken cut

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** On 200 relays, the refusal took 4 to 9 s after plain kills, and batches were accepted and delivered meanwhile.
- **Cause.** A refusal takes several rounds of review. In each, every session searched for lanes that share no carrier, and where there are none that search runs to its limit. The
  gateway then waited five times as long as the round had taken, to leave its thread to the batches.
- **Fix.** The wait is 150 ms at most. Re-planning and the count of a cut first look for carriers that separate the banks, which is quick, and search no further if there are some.
- **Test.** `ManyCarriers.*`. One session's steps fell from 6.2 to 2.6 million. The tester's case took 1.6 s at z = 1, 2.6 s at z = 2, and 2.6 and 2.8 s at z = 3, at loads of 55 to 105 on 32 cores.
- **Cost.** Where a round takes over 70 ms, re-planning can have more than a sixth of the thread while failures keep changing. It still yields every 20 ms.
- **Not enough.** The quicker searches alone left z = 3 at 5.4 and 6.1 s, since one long round still bought a long wait.
- **What stays.** The time grows with the sessions and the map, and falls with the processor's speed. On 600 relays it was 2.6 s at z = 1 and 2.5 s at z = 2, one run each, so little margin is left.
