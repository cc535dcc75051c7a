# A session with a tiny reserve delivered only every few seconds

- **Found by:** The simulator's overload series, in seed 100201104.
- **How it showed:** Marks had slowed a session to its 0.18 Mbit/s. It then sent nothing for 2.7 s at a time, with nothing in flight.
- **Cause:** A slow session sends generations of half a second at its pace, but that rule never cut one under 128 KiB.
- **Fix:** It now goes down to 8 KiB.
- **Test:** `SlowestRoute.ASessionThatIsHeldToATinyReserveStillDeliversOften`.
- **Cost:** A session whose pace is under 2 Mbit/s pays for the headers of more generations.
