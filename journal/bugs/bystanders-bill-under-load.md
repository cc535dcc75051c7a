# Sessions paid for full copies whenever a relay was late

- **Found by:** CI, once, under the sanitizers and a load near 100.
- **How it showed:** `test_a_bad_bank_costs_the_others_nothing` had a bill of 1.059 of the optimum, against its limit of 1.05. Reruns at such loads gave 1.01 to 1.07. Nearly all the excess was surplus.
- **Cause:** On a starved machine each relay in turn misses a trace's timeout. That closed its link until a late answer or a probe opened it, 0.1 to 1 s later. Meanwhile the other two of three
  routes carried full copies, at 1.33 times the price. Every generation was logged to see this.
- **Fix:** A session keeps to its own stripes through a new silence at a relay that has been late, if their other routes decode and leaving would cost more. The link is closed and tested
  as before, so refusals and names are unchanged.
- **Test:** `LateRelay.*`. The bystander test is unchanged. Under the sanitizers, with the old and the new build side by side on one core, each ran its workload 36 times.
  Before, three bills were over 1.05, and the worst was 1.063. After, the worst was 1.026, but for the run below, at 1.042.
- **Cost:** If a relay that was late in the last 20 s then stops, such a session restores its surplus only when a neighbour reports the link, after about 1 s, or else after 3 s. A second failure in that time costs a resend.
- **Wrong guess:** That a congested gateway's stripes were the cause. This map has nothing to recode.
- **What is left:** The first silence of a relay that was prompt still moves the session, and a starved mesh still causes a few needless resends.
  One run of each build had wrong `422`s, when relays stalled for 2 to 3 s. That is [the open bug of starved relays](starved-relays-refuse-batches.md).
- **A second cause, in the lab:** It ran relays at a lower priority even in a mesh of six processes. Beside other programs they got a quarter of a share of the processor, while the bad bank had a whole one.
  Only a lab of 32 processes or more does so now. With six labs under the sanitizers on two cores, three of each build, 13 of 21 bills were over 1.05 before, up to 1.41. After, one was, at 1.106.
  Of the 16 generations that were still given up, 15 were resent on suspicion alone.
