# A session that cannot avoid all its bad relays pays to avoid some (open)

- **Found by:** 100 random maps under lasting faults, of which three billed up to 1.49.
- **How it showed:** With z = 2 and two bad relays among four, no plan avoids both. The session avoids one, and sends three full copies, where the whole map's optimum is two.
- **Cause:** A degraded session keeps the whole z on the relays that it uses. It could match the optimum only by leaning on both bad relays, and would then survive no further failure, where it now survives one.
- **What failed:** We took it for the judge's fault, since the working relays alone have no optimum, and had the lab compare with the cheapest optimum that takes back as few bad relays as the session needs.
  An independent tester (a model) showed that this blesses whatever the session picks: the bill was that of 0.4.0, and only the limit had risen, from 2.3 paths to 3.45. The earlier judge is back.
- **Fix:** None. No change to the session was tried. Counting the known bad relays among its z would need plans, certificates and the judge of thin generations to agree on a lower z.
- **Test:** `LastingFault.TwoBadRelaysOfFourCostLittleMoreThanNone`, expected to fail.
