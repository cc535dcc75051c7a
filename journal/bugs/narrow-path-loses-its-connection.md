# A link that was far narrower than rented lost its connection (partly open)

- **Found by:** The simulator's overload series, in about two seeds of 1,000. Those no longer show it, and nor did 7,000 new ones, since its checker excuses paths of under 0.3 Mbit/s.
- **How it showed:** On virtual time, a busy link of 10 Mbit/s whose path carried 50 kbit/s closed, and lost the symbols that it held.
- **Cause:** Congestion control never went under 256 kbit/s, so most of what such a link sent was lost.
- **Fix:** It goes down to 32 kbit/s.
- **Test:** `SlowestRoute.KeepsItsConnectionThoughItCarriesTensOfKilobits`, down to 15 kbit/s.
- **Cost:** When paths of 100 kbit/s and 40 ms widened again, the next 3 MB took 3.5 to 4.9 s, where they had taken 1.5 to 2.8. The return from a cut or a stall took just as long as before.
- **Tried first:** The lower rate only where a queue shows. The link at 50 kbit/s still closed.
- **It was not the whole cause:** The test passed by luck, and failed at 50 kbit/s once the simulated links abridged their frames, as real ones already did. Of 89 widths from 15 to 195 kbit/s, 13 lost the connection.
  Repairs took every place in the path's queue, so no ping crossed, no loss was counted, and the link sent 152 kB/s into 6 for 14 s. Now a link whose savings run short slows down without a count, and none of those widths fails. `SlowestRoute.KeepsItsConnectionAtWidthsThatDropEveryPing` has them.
- **What is left:** A path of 14 kbit/s or less may still lose its connection: `SlowestRoute.KeepsItsConnectionThoughItCarriesTwelveKilobitsOrFewer` is expected to fail. At that rate a full datagram takes over a second, so a link would be slower still to see the path widen.
- **Tried for that:** a least rate of 10 kbit/s, and not 32. Paths of 10 and 5 kbit/s then kept their connections, but `KeepsItsConnectionThoughItCarriesTensOfKilobits` failed. So it only moves the fault, and was not kept.
