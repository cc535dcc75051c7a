# A price for each frame

The price below is now the most that a frame is worth. [It is less](bill-by-cause.md#the-price-of-a-frame) where generations are small.

The mesh's processor time follows frames, at about 110 µs for each wake-up, and plans were chosen by dollars alone. On `close` with
no faults a generation crossed 23.3 links. Those under 400 KB were 27% of the bytes and 57% of the frames.

At a cloud's price for a core, a frame costs as much as some 160 bytes on a link, which would change nothing. The price here buys
throughput with a little of the bill, so I measured the curve and took a point on it.

## The curve

Generations under 400 KB of one hostile run, each given the best of many stripes, with routes found under several prices for a hop.
Bills are shares of three copies of all the traffic.

| A frame is worth, in bytes on a mean link, about | Frames | Bill |
|---|---|---|
| 0 | 171,900 | 0.1483 |
| 2,500 | 157,400 | 0.1486 |
| 5,000 | 149,300 | 0.1491 |
| 10,000 | 138,400 | 0.1504 |
| 20,000 | 124,900 | 0.1538 |
| 40,000 | 110,200 | 0.1611 |

I had guessed that shorter routes would do most. They do little: with each hop priced at nine mean links, stripes still had 14.8 links
against 18.0, for 13% more money. The gain is in sending two copies on 9 links where stripes take 17. Two plans for each session, shorter
stripes and copies, reached 141,600 frames at the fourth row's price, so there are no more than those. Every further plan costs a signature check at each
of its relays.

The bill under attack must stay below 0.5, which leaves about 0.003 to spend. That gave 8,000 bytes.

## The curve again, from whole runs

Set against the `baseline` commit, the quiet bill was 0.478 where that had 0.470. The table above covers small generations only, and had led me to
think that the price cost 0.002. Meanwhile single hostile runs were reaching 0.499. So I ran quiet `close` at 6 Gbit/s twice at each price, in turn:

| A frame is worth | Bill | Cores | Relays' CPU over gateways' |
|---|---|---|---|
| 8,000 (0b34da5) | 0.4798, 0.4795 | 18.8, 16.4 | 1.26, 1.27 |
| **4,000** | 0.4757, 0.4757 | 17.8, 17.3 | 1.30, 1.33 |
| 2,000 | 0.4735, 0.4735 | 16.6, 19.5 | 1.43, 1.41 |
| 500 | 0.4719, 0.4720 | 19.6, 20.3 | 1.54, 1.56 |

The cores are noise, and the last column is steadier. The first halving costs the relays about 4% and takes 0.004 off the bill. The next costs twice that
for half as much. The bill is what users pay, and ten cores were out of reach at any price, so it is now 4,000. The sections below were measured at 8,000.

## Recoded plans

The fee is spread over what each link carried in the last solve, and the LP is solved again, with links that skip a relay on offer. On
every ninth session of `close`:

| The fee is that of a generation of | Links | Bill for 1 MB |
|---|---|---|
| No fee | 34 | 0.4779 |
| 1 MB | 32 | 0.4782 |
| 500 KB | 31 | 0.4785 |
| 300 KB | 29 | 0.4799 |

The busiest sessions had the most links, and lose the most.

## Before and after

`close` at 1 Gbit/s for 15 s with no faults, seed 41. Counts are of symbol frames.

| | Before | After |
|---|---|---|
| Frames | 143,540 | 124,017 |
| For each generation | 23.3 | 20.1 |
| For each recoded one | 51.5 | 39.7 |
| For each under 400 KB | 17.8 | 15.9 |
| Frames that install plans | 37,874 | 31,592 |
| Bill | 0.475 | 0.477 |

## Why copies have an allowance

`storm` has a median batch of 3 kB and billed 1.13 of its optimum, with 1.15 promised. By the price of frames alone most of it would
go as copies, at a third more. An allowance of 1% of every generation's bill still took it to 1.142, so only generations too large for
copies now earn any. That gives 1.136.

## Full links

Plans that a gateway makes itself knew nothing of other sessions' reservations. On `crowded`, where slow links raise doubts all the time,
they carried over 30% of the bytes. Advice now says what is unreserved at the busiest places, and they carry 6%. I hoped for a shorter wait
too, and p99 stayed at 5 to 6 s.

## Acknowledgements' routes

Acknowledgements took the cheapest routes, though their bytes cost next to nothing and their frames were a third of all. A toll on each link,
in multiples of the mean price, shortens them. `storm` for 6 s, one run each:

| Toll | Control frames | Dollars / optimum |
|---|---|---|
| 0 | 296,847 | 1.136 |
| 0.5 | 248,633 | 1.136 |
| 2 | 235,757 | 1.137 |

The toll is 1, since `storm` is already near the limit of 1.15. With stripes' frames raised from 192 to 320 KiB, and only stripes signed ahead
after a failure, hostile `close` at 6 Gbit/s sent about 5% fewer frames in two runs each. Its cores and bill did not change beyond the noise.

There is no more to gain there: on `close` an acknowledgement takes 8.62 hops in all, and 8.48 by the shortest routes. There is one for each batch, not one
on decoding and another on syncing.

## Vouchers

Checking plans' signatures took 0.5 of the relays' cores under attack, and 0.2 in the first seconds of a quiet run. Each node already shares a secret with
the sender, so a plan now carries a 4-byte MAC for each. MACs alone would have to nest, as tags do, or a bad relay could spoil a later node's and have an honest mixer
pass that on. Keeping the signature as the fallback avoids that: a spoilt voucher costs what every plan used to. A stripes plan grows by about 70 bytes.
