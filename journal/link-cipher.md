# The links' cipher

## The problem

Links used AES-256-GCM, with the place in the stream as the nonce. A process that is resumed twice from one memory snapshot goes on from the same
place with other bytes. Someone who records both copies gets the key stream, and GCM's hash key, with which to forge. The cipher was also 16% of all
the CPU of `close` on Zen 3, where intel-ipsec-mb 1.3 does not use VAES.

Batches are sealed from bank to bank, so a link's cipher hides only plans, routes, coefficients and control messages. It must authenticate every byte, or
someone on the path could get an honest relay blamed for a bad tag.

## Options

| | Bytes | CPU | Against it |
|---|---|---|---|
| A salt from the kernel in each datagram | 4 more, which is 0.3% of the bill | `getrandom`, 0.5 µs a train | Safe only where the hypervisor tells the kernel of the restore |
| A tag alone | None | 60% of the cipher's | Gives up the secrecy that 0.2.0's TLS had. The encryption is also the copy into the datagram, which would remain |
| AES-GCM-SIV as in RFC 8452 | 8 more | A key schedule and a table for each nonce | Neither library has it |
| **A synthetic IV from GMAC, with keys derived once** | None | Two passes | Put together here, from standard parts |

The tag is now pseudo-random, so its 8 bytes are worth 64 bits, and the rule that closed a link after 2^26 forgeries has gone.

## Speed

GB a second on one core, in the cache, for 1,460 and 60,000 bytes.

| | Zen 3 | Zen 5, with AVX-512 |
|---|---|---|
| AES-256-GCM | 3.4, 3.8 | 9.8, 16.5 |
| The synthetic IV, on the library's kernels | About the same: its parts take 441 ns and 16.9 µs, against 423 and 15.6 | 8.4, 14.5 |
| On 256-bit kernels of our own | 4.8, 8.3 | Not used |

The counter mode is AES-128, which takes 10 rounds and not 14. In hostile `close` on Zen 3, the kernels took the relays' cipher from 3.7 cores to 2.5. That is less than in the
table, since the bytes come from memory. Tests check every kernel against OpenSSL.

NH or a carry-less NH would hash about three times as fast as GHASH. They would save under a core in 28, and have no oracle in any library here.

## A shorter header

IP, UDP and the link add 40 bytes to each 1,460, which is 2.74% of the 2.8% between the sockets' bill and the wire's. Acknowledgements, keepalives and short packets are the rest.
Numbering only the first datagram of a train would save 3 bytes, or 0.001 of three copies, and a burst of loss could then waste the rest of the train. A tag of 6 bytes would save
0.0007, and fall to a year of guessing. Neither was taken.
