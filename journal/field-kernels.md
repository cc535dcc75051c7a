# Field kernels

Recoding, decoding and tags are all products of a small matrix with long rows over GF(2^8), and Debian's ISA-L
has no GFNI code and inverts matrices a byte at a time. So the field is our own: three loops (`combine`,
`eliminate`, `dot`) for each of GFNI with AVX-512, AVX2, and plain C++, chosen at run time.

## Result

`bench_versus_isal libisal.so.2 CONDA/lib/libisal.so.2`, one core of a shared AMD EPYC. GB/s of output, with
allocation, tables, rank checks and inversion included.

| Work | GFNI | AVX2 | ISA-L 2.30 | ISA-L 2.32.1 |
|---|---|---|---|---|
| Recode 7 to 7, 11 KB | 15.1 | 5.9 | 7.1 | 15.4 |
| Recode 14 to 12, 22 KB | 11.3 | 3.2 | 4.1 | 10.2 |
| Recode 32 to 32, 16 KiB | 4.8 | 1.4 | 1.4 | 3.1 |
| Recode 25 to 28, 5 KB | 6.1 | 1.7 | 0.8 | 5.4 |
| Recode 49 to 54, 22 KB | 5.5 | 1.5 | 1.8 | 3.4 |
| Decode 3, 44 KB | 25.7 | 10.9 | 15.9 | 25.7 |
| Decode 12, 11 KB | 10.4 | 3.1 | 3.4 | 5.9 |
| Decode 48, 22 KB | 3.4 | 0.8 | 0.6 | 1.0 |
| Decode 96, 22 KB | 1.5 | 0.4 | 0.2 | 0.3 |

Other tenants moved every figure by up to twofold from one second to the next, so a comparison of two separate
runs says nothing. The benchmark therefore alternates the contenders every 8 ms, and its ratios repeat to about 10%.

On the two smallest shapes we ran at 0.83 to 1.07 of the newest ISA-L over five runs, lowest when the core was least
disturbed, and at three symbols we are 1.3 to 1.7 times Debian's, not twice. There, so few products for each byte
leave little but loads and stores. Saving a matrix copy and some allocations made no difference that could be
measured. Our recoder also does work that ISA-L is spared: it finds a basis of its inputs and makes sure that each
link's outputs are independent. The AVX2 column runs on 32-byte vectors against ISA-L's 64, since ISA-L picks its own
path.

## Options tried

- **`gf2p8mul` or `gf2p8affine`.** The field's polynomial is the one that `gf2p8mul` has built in, so weights need no
  tables and the same instruction multiplies two vectors for the tags. The affine form, with a table of bit
  matrices, was 0.95 to 1.19 times as fast on eleven of the twelve shapes, which is about the noise, and 1.4 times on
  three symbols. One table fewer won.
- **Tile shape.** Eight outputs by two vectors against four by four: the latter was 0.87 to 0.99 of ISA-L 2.32.1 on the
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
