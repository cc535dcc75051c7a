# Link security: a TLS handshake, then only heads are sealed

These were the links of 0.2.0, over TCP. [datagram-links.md](datagram-links.md) has what replaced them.

## The problem

A payload byte crosses about eight links, and it is already sealed end to end and tagged for each hop. The first links
(commit ce1f9b6) ran TLS 1.3 on every byte. A process that did nothing but pass frames on could not carry 6 Gbit/s on
one core. A link still has to keep an outsider from injecting frames, or from being billed as a neighbour.

## Options

All four keep the TLS 1.3 handshake with pinned keys. The last three then leave TLS, and use keys exported from it.

`bench_links`, on a machine that was busy with other work. *Hot* is 2 hops offered 6 Gbit/s of 64 KiB frames, the
median of three runs. *Cold* is 20 hops at 300 frames of 32 KiB a second, the median of five, with all four running at once.

| | Hot, CPU-s/GB | Cold, us a frame | Bytes added to a 3 KB frame |
|---|---|---|---|
| TLS on every byte (OpenSSL 3.0) | 1.62, and only 4.7 Gbit/s | 131 | 24, and 22 more for each 16 KiB |
| AES-GCM on every byte (intel-ipsec-mb) | 1.07 | 90 | 11 |
| Head sealed, GMAC over the body | 0.69 | 86 | 11 or more |
| **Head sealed, body left alone** (commit 62bc84f) | 0.67 | 80 | 11 |

The middle two were patches of a few lines to the last, and the GMAC one only computed the tag at both ends.

A wrong figure on the way: TLS first measured 3.1 CPU-s/GB. About half of that was `std::ranges::copy`, which GCC 12 compiles
to a byte loop when the source is const. The table has it with `std::copy_n`.

## Why not GMAC

It was much cheaper than I expected: 3 to 7% more. But it buys little. Someone on the path who rewrites a body is a bad link,
which the tags catch and blame in any case. With GMAC the same attack would close the connection, and the evidence would
say "down" instead of "corrupt". The body's length is authenticated either way, so no byte can be added to a bill.

## Smaller decisions

- **An 8-byte tag.** An acknowledgement is about 100 bytes, so 16 would be 7% more. The first wrong tag ends the
  key, which leaves a forger one guess.
- **The head is checked before the body is awaited.** Otherwise a rewritten length would swallow up to 4 MiB of
  later frames. A rewritten length of the head can still do so, which is why a frame has a deadline.
- **Leaving TLS** means that OpenSSL must not read past the handshake, so read-ahead is off for links.
- **Who wins when both dial.** Keeping the lower number's *dial* fails when only the other direction can connect, and
  replaces a link that was working. Instead the lower number takes the first connection that gets through, and both close
  the rest. In the test, eight nodes that start together lose no link.
- **Links are opened eagerly,** not on demand as first designed, so that a failover waits for no handshake. The relay of
  `close` with most neighbours, 33, holds 2.9 MB of its own memory in all.
