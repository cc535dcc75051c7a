# Cold relays: where a hop's time goes

[The packet path](packet-path.md) and [Fewer frames](fewer-frames.md) left a hop of the close at 2.6 CPU-s/GB, against a floor of 0.4 for its bytes. The aim was half of the close's time. **It is missed.**

All figures are from a Zen 5 virtual machine with a load of 60 to 400 from other work. Like runs differed by 10%, so variants were dealt out among the 600 relays of one run.
Each wake-up was timed, and compared with others that did the same kinds of work on as many bytes. I take 2% for noise.

## The count

Quiet `close`, for each frame of symbols that a relay takes. It has 120 kB in 83 packets, and costs 340 µs.

| | |
|---|---|
| Wake-ups | 1.7 |
| Control frames that the relay also takes | 1.1 |
| Sends of data, and of acknowledgements | 3.0, 0.8 |
| Reads | 3.1 |
| Timers set, and the lab's bells | 3.8, 1.1 |
| Passes over the bytes | 6: the kernel's copy in, opening, tags, sealing, the kernel's clearing and its copy out. Mixing is a seventh |
| Bytes copied again behind a hole, and by the lab | 5%, 16% |
| Instructions for each packet, outside the cipher | About 450, and 130 in the lab |

| A wake-up that only | Share of them | µs |
|---|---|---|
| Runs a timer | 4% | 87 |
| Reads an acknowledgement | 9% | 57 |
| Sends one | 6% | 77 |
| Sends what the pacer held | 4% | 89 |
| Forwards a control frame | 9% | 114 |
| Forwards symbols | 10% | 211 |

**The floor.** A bare C process that sleeps on a timer and does nothing takes 20 to 33 µs a wake-up here, and one that also reads and sends a datagram [takes 56](relay-cpu.md). The bytes take 0.8 CPU-s/GB from cold memory, or 96 µs.
With 1.7 wake-ups of 56 µs that is 190 of the 340. So with today's frames, no design of the path halves it.

| Relays on hostile `close` | Share |
|---|---|
| The links' cipher | 12% |
| The kernel's copies and clearing | 7% |
| Tags and mixing | 4% |
| Sleeping and waking | 13% |
| The rest of the kernel | About 24% |
| The rest of ours and the lab's, with only `new` over 1% | About 40% |

## Design 1: the train as the unit, and warm buffers

A link opens the datagrams that follow each other in one loop, straight into the frame, and keeps its books once. It seals into the memory that its last read used. A queued frame needs no allocation.
**Together these gave 0.98.** I had expected a tenth. But a packet's 450 instructions run warm after the first, and it is the first that costs. They are kept, since they help most where a link is hot.

## Design 2: fetch everything at the start of a wake-up

A wake-up that reads one acknowledgement runs a few thousand instructions in 25 µs, and cold loads are ten times cheaper side by side than in turn. Each wake-up tossed a coin, on `small`.

| Fetched ahead | CPU, two runs |
|---|---|
| The 1,400 lines of code with 95% of the samples | 1.00, 1.01 |
| The objects of the last six wake-ups, about 540 lines | 0.97, 1.00. On the close 0.97 |
| Both | 1.01, 0.99 |

It failed. My guess is that the wait is for page walks and mispredicted branches, which a fetch does not spare. The prototype held one binary's addresses, and was not committed.

## Design 3: fewer pages

Each of these had gained nothing alone in earlier trials. They add up, once the small objects no longer lie between large buffers.

| In order | CPU | Kept |
|---|---|---|
| Design 1 | 1 | |
| Code on huge pages | 0.98 | No. It depends on how the file came into the page cache |
| No address randomisation | 0.94 | In the lab, on loopback. **This gain is the lab's alone** |
| Small objects packed by size on a huge page | 0.86 | Yes, as `SmallHeap` |
| Large buffers on huge pages too | 0.83 | No |

In another run, the two heaps without the first two steps gave 0.97, and all four 0.87. Large buffers in a `BlockHeap` (efc2de6) gave 0.98 of the third row. But a profile then showed 4.7% of the relays' time in clearing fresh huge pages,
at about 2.5 s a GB on this machine, so relays leave them to `malloc`. The prototype's small objects went up to 512 bytes. `SmallHeap` takes 4,096, and gives memory back.

## All together

Old and new side by side, on `small` at 200 Mbit/s: relays took 0.89, 0.84 and 0.86 of their time, and the mesh 0.92, 0.90 and 0.89. The new build has other layers' changes too, and the lab's 4%. The busiest relay held 2 to 4 MB more.
One pair of hostile closes at 4.5 Gbit/s, in turn, gave 38.1 CPU-s/GB against 40.9 and a p99 of 2.8 s against 6.9. The largest honest relay held 123 MB against 97.
An earlier pair at 6 Gbit/s, with large buffers on huge pages, was worse: 34.7 against 32.9, 12.3 s against 10.5, and 177 MB against 143.

## A hot relay

`bench_relay` with 1,500-byte packets, on four shared cores: 4.3 to 6.3 Gbit/s, at 1.08 to 1.37 CPU-s/GB. The target of 16 Gbit/s needs 0.5.
The field kernels take 25%, the cipher 17% and the kernel's copy in 16%. Those alone are 0.65 CPU-s/GB on such cores.

The cipher's multiplications alone would take 0.042 CPU-s/GB on a core of their own. Two ways to get nearer, on busy cores:

| CPU-s/GB, in the cache | Seal | Open | Kept |
|---|---|---|---|
| Before | 0.103 | 0.098 | |
| Hash two datagrams ahead, so that nothing waits for a tag | 0.096 | 0.098 | Yes |
| And weave the multiplications between the AES rounds | 0.093 | 0.097 | No |

## Not built

| | At most |
|---|---|
| Reading acknowledgements only when awake. They would need a socket of their own, which a NAT would not pass | 2.5% |
| No pacing timer. A frame that fits the burst has none already | 2% |
| The tag check in the cipher's pass. The frame is in the cache by then | 2% |
