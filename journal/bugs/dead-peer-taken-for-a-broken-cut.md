# A peer that was down was taken for a broken cut

- **Found by:** `history_channels`, once, on a loaded machine.
- **Showed:** the map drained a relay. The receiver was cut off for 1.6 s and then killed, while one of the sender's uplinks was cut and another relay stopped.
  3.3 s after the receiver's cut began, nine batches got `422`, naming its three uplinks.
- **Cause:** whatever came from a bank counted as a sign of life when it arrived. The receiver's last answers waited in the cut uplink, and came out over a second after its death.
  Its links were down and it seemed alive, which is hard evidence against the links.
- **Fix:** a link into a bank that is down is hard evidence only once the bank has answered a trace that left after that was found. Until then it takes the 10 s of any silence, by which time a dead peer is `peer_down`.
  A session whose cut seems broken asks for that answer three times a second.
- **Test:** `DeadPeer.BringsNoRefusalThoughItsLastAnswersAreHeldUp`. The other `DeadPeer` test keeps the prompt `422` for a live peer whose links are refused.
- **Wrong guesses:** the standing that a session keeps across a new map played no part. Twelve reruns of each release did not show it, nor did 8,000 such schedules on virtual time.
  With brief pauses of random processes and jitter added, 3 of 4,800 did, and those pass now. The real run's logs did not date each answer, so that it had this cause is an inference from its schedule and symptom.
- **Cost:** a few traces. A peer that can be heard, while its links are refused and nothing reaches it, gets its `422` after 10 s and not 2.
- **A regression of the first form,** found by an independent tester (a model): Linux limits its refusals, so silences came between them, and each began the proof afresh. A firewall's `422` took 11 s.
  A silence now keeps the run (`DeadPeer.IsToldFromALiveOneThoughOnlySomeDialsAreRefusedAndTheRestGoUnanswered`).
