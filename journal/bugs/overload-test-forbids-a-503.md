# `mesh_overload` failed now and then, on a `503` that no gateway could avoid

- **Found by.** CI, under the sanitizers, in two of its last four runs.
- **How it showed.** With 44 processes on one core and no fault, five batches got `503 checking_routes` about 4 s into the run.
- **Cause.** Two of a bank's uplinks got no processor for over 2 s. We logged what the gateway knew at each refusal, in four runs, of which two had any. The doubt was 1 to 2.3 s old, no late answer had come, and its own loop lagged by 50 ms at most.
  So it saw just what it sees when two relays are paused, and then a `503` is promised within 3 s. [No design tells those apart](starved-relays-refuse-batches.md#what-can-be-told-apart-and-what-cannot), and overload is allowed to bring a `503`. The test demanded more than that.
- **Fix.** The test allows that answer, for under a tenth of its batches. It still fails on a `422`, and on every other failure that the lab reports. The product is unchanged, and the `503` stays among the known issues.
- **Wrong guesses.** That the gateway had waited for the processor itself, which its lag does not count: it had overslept by 11 ms at most. And that busy loops beside a release build would show it. They slow all nodes alike, and gave no doubt in three runs.
  [An earlier fix](starved-gateway-gives-up-at-once.md) had removed the refusals of gateways that did lag, which made this one rare.
