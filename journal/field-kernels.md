# Field kernels

Recoding, decoding and tags are all products of a small matrix with long rows over GF(2^8), and Debian's ISA-L
has no GFNI code and inverts matrices a byte at a time. So the field is our own: three loops (`combine`,
`eliminate`, `dot`) for each of GFNI with AVX-512, AVX2, and plain C++, chosen at run time.

## Result

`bench_versus_isal libisal.so.2 CONDA/lib/libisal.so.2` alternates the contenders every 8 ms, since other tenants moved
every figure by up to twofold from one second to the next. Its ratios repeat to about 10%. Allocation, tables, rank checks
and inversion are included. These are ratios of our GFNI path to Debian's ISA-L 2.30, and to conda-forge's 2.32.

| Work | First kernel | Operands in registers (commit 4ac2cac) | Echelon form, and no allocation (commit 5510705) |
|---|---|---|---|
| Recode 7 to 7, 11 KB | 2.1, 0.95 | 2.5, 1.08 | 3.3, 1.47 |
| Recode 14 to 12, 22 KB | 3.1, 1.09 | 3.9, 1.37 | 4.1, 1.64 |
| Recode 49 to 54, 22 KB | 2.9, 1.48 | 3.7, 1.88 | 5.5, 2.85 |
| Decode 3, 44 KB | 1.2, 0.79 | 1.7, 1.09 | 2.6, 1.53 |
| Decode 12, 11 KB | 3.2, 1.74 | 4.0, 2.21 | 4.6, 2.47 |

Each column is one run. In the middle one both sides do the same products. In the last our recoder does fewer, and ISA-L
is still given a dense matrix, as its interface expects. The AVX2 path runs on 32-byte vectors against ISA-L's 64, since
ISA-L picks its own path.

## The small shapes

I first put the two misses down to loads and stores, with nothing to be done. That was wrong. A copy of the same bytes ran at
82 GB/s where the kernel made 34, and the disassembly showed why.

- A store of bytes may alias anything, so GCC read every row's address and every weight again for each tile. With
  local copies, 3 to 3 went from 34 to 45 GB/s, and with all nine weights in registers to 69.
- GCC also folded each unaligned load into all three products that use it. An empty `asm` stops that.
- At 2 us a call, set-up then mattered. Small matrices and lists of rows now live on the stack, and with no symbol to
  spare the decoder inverts at once instead of picking a basis first.

## Half the products

A link's symbols travel in one frame and pass or fail together, and all that a later node does with them depends on their span.
So the recoder draws its weights as before, and then brings each link's to echelon form: m symbols from n inputs take
m(n - m) products instead of mn. The spans are the same ones, so neither the chance of falling short nor what a neighbour can
foresee changes. `bench_spare_symbol` counted the same 3,862 shortfalls in a million from the same seed.

Two tests had asked that a link's coefficients differ each time, on a link that takes the mixer's whole span. That span is
the same whatever is drawn, and it is now sent as copies. They now use a link that takes a part, and one checks the span itself.

Forcing the first m inputs to be the pivots, and redrawing otherwise, was shorter. But a plan with 256 links of one
symbol from two inputs would succeed once in 257 draws, so the columns are swapped instead.

## Options tried

- **`gf2p8mul` or `gf2p8affine`.** The field's polynomial is the one that `gf2p8mul` has built in, so weights need no
  tables and the same instruction multiplies two vectors for the tags. The affine form, with a table of bit
  matrices, was 0.95 to 1.19 times as fast on eleven of the twelve shapes, which is about the noise, and 1.4 times on
  three symbols. One table fewer won.
- **Winograd's inner product,** which trades half the products for additions: 0.261 ns a pair against 0.259.
- **Aligned loads or stores,** by shifting bytes between registers: within 10% either way.
- **Copying the inputs first,** when they lie a multiple of 4 KiB apart and so evict each other. Alone it took 16 to 16 from 10.6
  to 16.1 GB/s. In a relay, whose buffers are colder, it saved nothing: 15% of its time against 14%.
- **AVX2 tiles of five or six outputs,** taking low and high nibbles in turn. GCC 12 spilled the sums, and nine variants ran at 0.55 to 1.06
  of the present tile. That needs 4.75 instructions a product where 4 is the floor, so on a CPU without GFNI decoding three symbols is
  only 1.1 to 1.3 times Debian's ISA-L.
- **Prefetching** the inputs gave from -3 to 8%, and the outputs a loss.
- **Tile shape.** Twelve outputs by two vectors is 10% faster than eight at twelve outputs. Eight outputs by two vectors against four by four: the latter was 0.87 to 0.99 of ISA-L 2.32.1 on the
  three smallest recodings where the former was 0.96 to 1.23, because it reads the inputs twice as often. Four
  vectors are kept for four outputs or fewer, which is the tag hash's shape.
- **A wrong guess.** The loss at three symbols (0.81 to 0.90 of the newest ISA-L) looked like the cost of set-up. It was a
  function call for each 256-byte tile, which the compiler had not inlined. Forcing it gave 1.00 to 1.06.

The decoder has no separate path for systematic symbols. It prefers uncoded rows when it picks a basis, their rows of
the inverse come out as unit rows, and a unit row is a copy. With one of four stripes lost it runs at 35 GB/s.

## AES-GCM

At 256 KiB, in the same run of `bench_coding_costs`, OpenSSL 3.0 sealed 1.9 GB/s and intel-ipsec-mb 7.7; GMAC ran at
3.9 and 16.0. At 100 bytes they were 0.13 and 0.81. So intel-ipsec-mb is used wherever the CPU has AES-NI, OpenSSL
elsewhere, and a test holds the two to the same bytes at every length.

## Like for like without GFNI

Our AVX2 path had been set against ISA-L's AVX-512, which no processor would have to choose between. `bench_versus_isal` now also calls
ISA-L's AVX2 code. A processor with AVX-512 and no GFNI did run the narrow path, so the nibble tiles are now one template for both widths.
Ratios to Debian's ISA-L, as medians of three runs:

| Work | AVX2 to its AVX-512 | AVX2 to its AVX2 | AVX-512 to its AVX-512 |
|---|---|---|---|
| Recode 7 to 7, 11 KB | 1.2 | 2.0 | 2.3 |
| Recode 14 to 12, 22 KB | 1.2 | 2.0 | 2.2 |
| Recode 49 to 54, 22 KB | 1.6 | 2.5 | 2.7 |
| Decode 3, 44 KB | 0.7 | 1.3 | 1.9 |
| Decode 12, 11 KB | 1.1 | 1.5 | 1.9 |
| Decode 32, 16 KiB | 1.3 | 1.8 | 2.8 |
| Decode 48, 22 KB | 1.5 | 1.9 | 2.7 |

Small decodes still miss twice, since both sides do the same two look-ups for each product. Keeping up to sixteen weights in registers took
three symbols from 1.25 to 1.9 with AVX-512, and from 1.2 to 0.9 with AVX2, which has half as many. Tiles of twelve outputs were no better than eight.

## Cold inputs

Prefetching had gained nothing above, because a benchmark's inputs are in the cache. In a gateway, coding took about three times what its
products explain. With inputs and outputs taken in turn from a gigabyte, in GB/s of output with GFNI:

| Shape | Cold | Cold, inputs fetched 256 bytes ahead | Hot | Hot, fetched ahead |
|---|---|---|---|---|
| 7 to 4, 11 KB | 3.7 | 5.1 | 35 | 38 |
| 12 to 12, 11 KB | 3.1 | 5.4 | 30 | 31 |
| 24 to 24, 11 KB | 3.4 | 5.7 | 15.5 | 15.5 |
| 48 to 48, 22 KB | 2.8 | 4.1 | 7.2 | 7.1 |

Other runs gained less on the largest shape, and lost up to 9% on it when hot. Fetching 768 bytes ahead, or the whole next band, was no better. Fetching the outputs too gave up to 20% more
when cold and cost 5% when hot, and an output is usually a block that was just freed.
