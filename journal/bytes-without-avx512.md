# What each byte costs without AVX-512

## The problem

The main job runs on a Zen 3, which has AVX2 and VAES on 256 bits, but no AVX-512 and no GFNI. In a profile of hostile `close` at full size there, the nodes
took 77% of the machine. Of those points the links' cipher had 8.7 and the field 8.2. By a count of bytes, nearly all of the field's share is the tags' hash, and two
thirds of that is the sender's, which hashes a recoded generation once for each of about 30 checkers.

No byte on the wire changes. The times below are thread CPU time on a busy Zen 4 with the AVX2 paths forced. They are medians of 21 to 101 turns, and the contenders
alternate. Neighbours moved every time by up to twofold from run to run, so compare only within a row.

## The cipher in one pass

Nanoseconds for a datagram:

| Text | Seal: two passes | One | Open: two passes | One |
|---|---|---|---|---|
| 24 bytes | 176 | 125 | 190 | 117 |
| 1,448 bytes, alone | 582 | 543 | 594 | 468 |
| 1,448 bytes in a train of 20, in the cache | 508 | 434 | 505 | 423 |
| The same, from memory | 696 | 564 | 691 | 526 |
| 8,960 bytes in a train of 6 | 2,517 | 2,323 | 2,500 | 2,313 |

The gain is in fixed costs, and in fetching ahead. There are no calls through three interfaces, the last blocks share one reduction with the length,
and a counter costs one XOR where it took three instructions. The separate counter mode on 256 bits had no other user, and has gone.

**A wrong guess** was that AES and carry-less multiplication would overlap, as they do on 512 bits, and nearly halve the time. For 32 bytes, ten rounds alone take 2.3 ns
and three multiplications 2.3. Together they take 3.7, and with the eight shuffles and XORs that they need, 4.7. A hash between each two rounds of AES was
2% slower than a whole step of each in turn. A multiplication that reads memory itself is 15% slower, so its operands are now loaded first, which gave 5%.
The loop takes about 8 ns, and we did not find what accounts for the rest.

## The sender's hash, on bit planes

A nibble tile takes 19 vector instructions for 32 bytes and one key, and shares nothing between keys. `field/bit_planes.cc` turns a block into bit planes once, and
then takes 6.75 for each key. The hash is linear, so the covered tags, which differ by key, are added afterwards for all the symbols at once.

Microseconds to tag a generation:

| Checkers | Symbols | One key at a time | Together |
|---|---|---|---|
| 4 | 1 of 120 kB | 73 | 55 |
| 5 | 1 of 120 kB | 91 | 74 |
| 8 | 1 of 120 kB | 147 | 90 |
| 5 | 1 of 32 kB | 19.3 | 19.2 |
| 15 | 12 of 22 kB | 711 | 416 |
| 30 | 12 of 8 kB | 672 | 422 |
| 30 | 12 of 22 kB | 1,330 | 696 |
| 30 | 24 of 87 kB | 10,736 | 4,945 |

- The first version was slower than the old loop up to six keys. A vector's 27 terms lay 2 KiB apart, and so in two sets of the cache. A row of padding cured that.
- Five keys on 8 kB lost 15%, so under 16 KiB, or under four keys, the old loop stays.
- It costs 335 kB for each thread that encodes.
- GFNI is still 1.6 to 2.7 times as fast, and does not use it. Nor does AVX-512 alone, which would gain from six keys and lose on small stripes.

## Two small ones

- **The inner product that ends a block** read its rows once for each bit. In one pass, verifying 120 kB gains 3%, and 24 symbols of 400 bytes gain 16%.
- **Half of a wide encoding's products were by zero,** since the Cauchy code lies in GF(2^8). A symbol is now one row there. Six more symbols from 12 of 22 kB took 69 to 85 µs, and
  now take 38 to 44. With GFNI it is 11 to 14 for 21 to 25.

## What failed

A relay has one key, so its check is nearly as dear as it was.

| Tried | Result |
|---|---|
| Karatsuba on nibbles, in a dual basis where a product is a Hankel matrix: six shuffles for eight, with no change to the input | 5% on long symbols and nothing on short ones. It loads more tables, and on a shared core the time seems to follow loads and arithmetic together |
| Keeping GCC from holding one of a tile's sums in memory | 0 to 3% |
| Fetching the hash's input 64 bytes or a block ahead, in place of 256 | 5 to 14% worse with AVX2, on input from memory |

About three fifths of libsodium's 2.5 points appear, by their addresses, to be Ed25519's arithmetic. Only fewer signatures, or curve code of our own, would cut that.
