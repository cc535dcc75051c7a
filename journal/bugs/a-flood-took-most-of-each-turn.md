# A bad bank's small frames took most of each turn of the loop

- **Found by.** CI: `mesh_bystander` failed now and then on a busy machine. It repeats with ten or more copies of its first workload on one core.
- **How it showed.** The honest banks' bill passed 1.05 of the optimum, all in resends. Their stripes spent 2 to 3 s on a link of 5 ms whose queue was empty.
- **Cause.** In a turn, each link's frames got 512 KiB of the core's work, and a frame counted as 2 KiB. So 256 forged frames, many with a signature to check, went
  ahead of each honest frame, at every hop. Nothing is sent before the turn ends. With a seventieth of a core, a turn took many time slices.
- **Fix.** Each link gets 0.5 ms by the clock, and at least one frame.
- **Test.** `Links.SmallFramesThatAreMuchWorkKeepNoOtherLinkWaiting`. The bystander test is unchanged.

| Ten labs on a core, old and new side by side, 20 runs each | Bills over 1.05 | The worst | Median p99, s |
|---|---|---|---|
| By bytes | 3 | 1.125 | 3.3 |
| By time | 0 | 1.036 | 2.5 |

- **A second cause, in the lab.** One run of 16 called a generation thin that was sent to a gateway which had been told to start 2.7 s before, and was not yet running.
  A `kill` now lasts until the process serves.
- **What is left.** With 14 labs on a core, 2 of 14 bills were still over, against 11 before. Nodes then stand still for longer than a resend waits.
