# Goals against results

What 0.3.0 aimed at, what was measured, and why they differ. Methods are in [figures.md](../docs/figures.md). A cell is the median of three seeds with the worst in
brackets, unless it says otherwise. Bills are IP dollars over the optimum.

## On real networking

| Trial | Goal | Result | Met |
|---|---|---|---|
| `wan`, no loss | 250 ms, 500 over 1 MB, 1.065 | 180 (190), 320 (354), 1.059 (1.059) | Yes |
| 0.1% loss | 300 ms, 500 over 1 MB, 1.065, under 1 resend in 1,000 | 273 (295), 406 (460), 1.058 (1.059), none | Yes |
| The same, stock kernel | 400 ms, 1.12 | 244 (255), 1.065 (1.065) | Yes |
| 1% loss | 400 ms, 1.075 | 314 (320), 1.067 (1.068) | Yes |
| A wrong map | No `422`, 600 ms, 1.09 | None, 308 (325), 1.067 (1.068) | Yes |
| `uneven`, 0.1% | 150 ms, 1.05 | 63 (65), 1.029 (1.029) | Yes |
| `far`, 0.1% | 1,400 Mbit/s, 1.04 | 1,464 (1,463), 1.029 (1.029) | Yes |
| `far`, 1% | 1,350 Mbit/s, 1.05 | 1,434 at 1.048, and 1,412 at 1.071 | The bill in one run of two |
| `close` at 600 Mbit/s, 0.1%, churn | 500 ms, 1.085 | 385 (390), 1.082 (1.087) | Yes |
| The same in the lab, with attacks | 700 ms, 1.11 | 552 (733), 1.086 (1.091) | Yes |
| `wan` on eight machines, 0.1% | 300 ms, 500 over 1 MB, 1.065 | 322 (369), 683 (948), 1.064 (1.065) | Only the bill |
| The same, 1% | 400 ms, 1.075 | 394 (422), 1.068 (1.077) | Yes |
| `uneven` on five machines | 150 ms, 1.05 | 118 (160), 1.029 (1.030) | Yes |

The rows on one machine's real stack are of a1de8b2 and b5a9aa3, but for `far` at 1%. They predate recoding over GF(2^16), spilling and today's link rate control.
The separate machines ran 10c70da and 44c1cbc, and the lab 35b7a38, or be4964a at 3 Gbit/s.

## In the lab

| Trial | Goal | Result | Met |
|---|---|---|---|
| Hostile `close` at 6 Gbit/s | Held, in 10 cores | Carries 5.72 (5.39) Gbit/s in 22 cores, with a p99 of 5.0 (6.6) s | No |
| Its bill, of three copies | Under 0.500, or at least no more than 0.51 | 0.507 (0.511). At 3 Gbit/s, 0.493 (0.495). On 240 machines, 0.497 | Under half only where the machines keep up |
| Quiet `close`, of three copies | 0.484 at 6 Gbit/s | 0.493 (0.501). At 3 Gbit/s, 0.478 | Only at 3 |
| Every session off a dead relay, and a silent one | 0.5 s, 1.5 s | 0.29 s and 2.2 s on 240 machines. 3.7 and 4.2 s on one shared machine | No |
| Hostile `close` at 1 Gbit/s | 1.3 times the quiet run's CPU | 1.43 | No |
| `storm` | 1.15, 300 ms | 1.135 and 260 ms | Yes |
| `crowded` | 1.10, 1.5 s | 1.072 and 1.36 (1.41) s | Yes |
| One pair of gateways | 20 Gbit/s, 3.5 CPU-s a GB | 5.7 Gbit/s at 8.1 | No |
| A relay against HAProxy | Half the CPU | 0.58 to 0.60, or 0.69 to 0.74 with 1,500-byte packets, on a shared machine | No |
| Hot folders | 2,000 files a second each way | 2,084 | Yes |
| Hostile `spread` on separate machines | 6, 12 and 24 Gbit/s, under 1 s | 390 ms, 451 ms, and 1.9 s with 11 thin generations | Not 24 |
| The optimum of `close` | Within 1% of a true bound | 0.55% | Yes |
| 40 suggested links | 8% off, in a minute | 8.4%, in 15.0 (15.3) s on 32 cores | Yes |
| Planning `close` | A third of the CPU | [64 CPU-s against 235](planning-speed.md), in one run side by side, and 0.1% cheaper. A new price gives stripes in 0.2 to 0.5 s | Yes |

On one machine, 0.2.0 carried hostile `close` at 5,851 (5,776) Mbit/s with a p99 of 459 (3,097) ms, over TCP and with no headers or loss. **Today's p99 there is a regression.**

Not measured for this release: the kernels against ISA-L, and standby surplus.

## Causes

- **The rate on one machine.** It is full. TCP acknowledged inside the kernel, where [datagram links](datagram-links.md#what-it-costs) wake a process. [relay-cpu.md](relay-cpu.md) has the profile.
- **The bill at 6 Gbit/s.** A congested gateway sends only stripes. [bill-by-cause.md](bill-by-cause.md) has the rest.
- **A pair of gateways.** The receiver's [one loop](gateway-throughput.md) is the limit.
- **24 Gbit/s.** Its links need more than the slowest machines' network carried. Why that thinned a surplus, and did not only slow it, is not diagnosed.
- **Large batches on eight machines.** Not diagnosed.
