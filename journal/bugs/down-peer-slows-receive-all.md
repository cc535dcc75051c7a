# A peer that was down made `receive --all` crawl

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** another peer's files came in steps of 512, 10 s apart.
- **Cause:** each peer with a fault was tried again in every round, and a sure answer waits 5 s for a silent peer, twice.
- **Fix:** such a peer is tried again once the others have nothing, or after 30 s. `--follow` takes stale answers, which do not wait, and is unchanged.
- **Test:** `test_a_peer_that_is_down_is_not_waited_for_between_the_batches_of_another` in `tests/api/commands_test.py`.
- **Cost:** a peer that recovers during a run can wait 30 s while others deliver. Each that is down still costs its wait at the start and the end of a run, and after each 30 s between.
