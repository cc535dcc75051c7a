# A relay with dead neighbours was closed, and a feasible session got `422`

- **Found by.** An independent tester (a model), on sessions and random maps.
- **How it showed.** With four faults at z = 0 and one whole route left, a batch got `422`, with a sound relay in its `cut`. The session was `protected` 0.2 s later.
- **Cause.** A relay is closed once links with more than z neighbours fail. Beyond z that is a guess, which a probe corrects, but a refusal took it for proof.
- **Fix.** In holding and refusing, a link counts against its sending end only if that end spoilt symbols, or does not see the far end to be out. Plans still avoid the relay.
- **Test.** `WrongRefusal.ARelayWhoseNeighboursAreDeadIsNotTakenForDeadItself`.
- **Cost.** A liar that calls its neighbours out is refused link by link, which takes longer.
- **Wrong guesses.** Counting only outages of links into a relay made 5 of 1,600 dense random maps late, all with flippers. Changing only the proof left one holding its
  batches for ever, on the same guess.
