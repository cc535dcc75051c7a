# Two mixers can draw dependent weights (open)

- **Found by:** [the simulator](../simulator.md).
- **How it shows:** With z relays out, up to about one recoded generation in 10,000 is resent.
- **Cause:** Mixers draw their weights at random, and apart.
- **Fix:** None. A second [spare symbol](../spare-symbol.md) would make it rarer, and raise every bill.
- **Test:** `Coding.TwoMixersAlwaysFillACutBetweenThem`, expected to fail.
