# Draining slowed sessions that the draining relay would have carried

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** Two sessions of 90 Mbit/s shared three uplinks of 100. With one draining, both were cut to 50, and neither used it.
- **Cause:** The sharing LP asks for plans at rate 0, where one that spares the draining relays nearly always exists. So it was never offered them, at any congestion price.
- **Fix:** Once sessions must be slowed, the LP is offered those relays, at a toll that is far below the reward for a higher rate.
- **Test:** `SharedUplinks.ADrainingOneIsUsedRatherThanSlowTheSessions`.
- **Cost:** A relay may stay in use for longer, and is then listed as needed.
- **Wrong guess:** Raising the slowed sessions in small steps after the LP. In 15 of 150 random small maps some session stayed over 7% below its rate with no draining, since nobody made way for one that could not reach the relay. With the toll, none did.
