# A starved mesh that lost nothing resent whole windows

- **Found by:** `mesh_overload`, once in CI.
- **How it showed:** On one core, 184 of 665 generations were resent, and the bill was 1.23 of the optimum. A log of four more runs had 206 resends, of which the receivers called 200 needless.
  On virtual time, a burst of 20 MB onto relays that share a twentieth of a core billed 2 to 2.5 times the optimum.
- **Cause:** In the first second or two, before the gateway has measured the lag, three things passed for proof of a loss that slowness alone brings about.
  1. A trace found a link of the plan silent. All that was overdue on that plan went again.
  2. A small generation on one plan outran a large one on another.
  3. The first sending of a resent part arrived, and was taken for the resend. That "overtook" all that had left between the two. It also gave no sample, so the waits never grew.

  And no wait was longer than 10 s, even in a queue that moved.
- **Fix:** Only a later generation of the same plan, a link that is down or spoils symbols, or a resend that was needed shows a loss. On any other sign, only the first missing part goes again.
  Acknowledgements count the needed resends, as the Eifel algorithm does for TCP, so a first sending that arrives is a sample. Each arrival of an earlier part renews the wait.
- **Test:** `Resend.KeepsTheBillThoughABurstStarvesEveryRelay` and `Resend.OfTheRestFollowsOnlyIfTheFirstWasNeeded`.
  Ten runs of the workload of `mesh_overload` then billed 1.05 to 1.07, with 1 to 18 resends.
- **Cost:** When more than z relays fall silent, all but the first lost generation wait one more round trip. An acknowledgement has three more bytes once a resend was needed, or if it answers a poll.
  A receiver before 0.4.1 does not count, so the third cause stays until it is upgraded.
- **What is left:** A session may still resend one generation needlessly as a mesh begins to starve: a slow route and a dead one look the same until one answers.
  For the same reason `Overload.ResendsNothingWithinZ` still fails. There a bad relay has taken the surplus, an honest route is over a second late, and two fill-ins of 8 and 40 KB go out.
