# The wait under attack

The aim is a p99 within 1.25 times the quiet run's in each size class, for sessions with at most z faulty relays. On one machine at 6 Gbit/s
the hostile close gave 317-468, 350-515 and 537-639 ms, against 263, 273 and 365.

## Finding the causes

Lab runs on a shared machine differ by more than the effects that I was after. So I wrote `waits_bench`, which plays the same trace and
faults through the real transport on virtual time, and judges it with the lab's own code. With temporary logging I put each batch over the
target in a class, by what held its last generation. The attack follows the plans, so any change moves it: differences under about 30 ms
in the largest class are noise.

| Class | Cause |
|---|---|
| Held in a mixer, and all that waited behind it | A generation behind a dropper took 300 to 550 ms longer |
| A slow pace | Marks and losses on a plan kept the session slow on the next |
| A narrow plan | Stripes that stand in for a recoded plan carry a third to a half as much |
| A resend | Two attackers in one plan with z = 1, and batches behind that |
| A batch of tens of MB, and those behind it | The same in the quiet run |

I believed that a mixer's slack was 70 ms. It was 240: the allowance for queues was 48 Mbit on the plan's slowest link, and most plans of `close` have
one of 200 Mbit/s. It dated from before [top-ups](top-ups.md), when a late input was lost. A congestion mark, which any relay can raise, then
doubled the wait.

## Steps

Three traces of 15 s at 6 Gbit/s, on virtual time. Each row adds to the one above.

| | p99 within z, under 1 MB | Larger | Longest stall within z |
|---|---|---|---|
| No faults | 247, 244, 246 | 348, 302, 309 | |
| Before | 323, 270, 258 | 510, 441, 450 | 887 |
| An allowance of 12 Mbit, and marks lengthen no wait | 255, 254, 263 | 384, 363, 394 | 826 |
| A stagger of 80 ms, and a fresh pace after a failure | 258, 252, 251 | 418, 338, 338 | 763 |
| A slack of 50 ms and 10 Mbit, an allowance of top-ups, and earlier resends on a severed plan | 256, 251, 251 | 381, 349, 339 | 692 |

The bill went from 0.489-0.496 of three copies to 0.489-0.491. With no faults the first trace kept its waits and its bill to four digits, and sent
0.5% more frames.

Those frames are top-ups: where two bursts meet, 1 to 2% of recoded generations now miss a deadline. Each promise used to put the session on
stripes, for twice as long if it came within a minute of the last, so a long quiet run would have left busy sessions there. They now have an
allowance of one promise in twenty generations.

Two traces that I had not tuned on, in the three size classes:

| Seed | No faults | Before | After |
|---|---|---|---|
| 71 | 235, 245, 311 | 284, 346, 488 | 241, 254, 353 |
| 72 | 235, 245, 309 | 247, 270, 466 | 241, 252, 368 |

Resends vary too much to compare: 98 to 150 before and 20 to 300 after, in four runs each on those traces.

In the lab at 6 Gbit/s on tmpfs, with other work on the machine, two hostile runs gave 268, 288, 406 and 264, 277, 403 ms, with stalls of 775 and 577 ms. A quiet
run gave 257, 269, 354. A third hostile run, with the machine busier, gave 454, 457, 687.

The price shows on `crowded`, where links are full and queues are long. Over four runs its mean wait and bill are unchanged, but it sends 1.7% more frames, and
its p99 is 4.2 to 5.1 s, against 3.9 to 4.7.

## What failed

- **Giving up on an input that has just missed a deadline** (0953a1b, removed in ab00c2d). With the short slack the larger class gave 389, 356 and 373 ms with it, and
  385, 335 and 374 without. It helps only the generations that are sent after the first has waited, and the sender soon leaves the plan.
- **Recovering the pace by 1.3 a round trip instead of 1.12.** Fewer large batches were slow for that reason (6 against 26), but the p99 was 386, 332 and
  350 against 381, 349 and 339, and it would push harder on an overloaded mesh.
- **Letting marks lengthen the waits when the session sees delay too**, to win that back. The p99 on `crowded` was 4.3 to 5.9 s.
- **Sending as soon as a mixer has enough to fill its outputs** was not built. A bad input can be valid and worthless, so the rest would have to follow
  as top-ups in every quiet generation.

## What is left

The largest class now is the narrow plan, which only dearer routes would cure. On a real machine there is one more: when processors are short,
delay narrows the [windows](overload.md), and an attack costs more processor time than a quiet run.

The lab counts a session's faults on its plan for full-size generations. A small batch on other stripes can cross two attackers and still count as within z.
