# A policer at a tenth of the rented rate closed a very short link

- **Found by:** a model, which ran `bench_paths` before a change to the links' congestion control.
- **Showed:** on virtual time, a busy link of 20 Mbit/s and 0.1 ms met a policer of 2 Mbit/s. With 17 seeds of 20 it closed within 50 s. In the test's seed the reason was "it answers, and takes nothing". The five other policed paths kept their links.
  It has not been tried on real processes, where a policed link also tries other ports.
- **Cause,** in part: a log of the cuts shows heavy loss with no queue being taken for an outage. The rate falls only to the outage's floor, a tenth of the map's, and slow start then takes it to four times what the policer passes, every 0.7 s.
  Why the stream later stopped altogether was not traced.
- **Tried:** the floor only where the path carries under 0.7 of it, or under a quarter. With either, 9 links of 20 still closed, so neither was kept.
- **Fix:** a link that loses nearly everything [sends only probes until one arrives](../link-outages.md). None of the 20 closes, and each carries over 1.5 Mbit/s.
- **Test:** `Congestion.ALinkOutlastsAPolicerAtATenthOfItsRate`.
