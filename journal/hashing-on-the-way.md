# A large file is hashed while it is uploaded

## The problem

`send` hashed a file and only then uploaded it, since the digest went in a header. That gave two promises. The gateway accepts only bytes with the client's own hash.
And the file is read twice, one whole read after the other, so a store through a mapping, which no stamp need show, cannot deliver a mix of two versions.

| Option | Verdict |
|---|---|
| No digest, and compare the receipt | Wrong bytes would be delivered first |
| An HTTP trailer | It needs chunks, so the gateway cannot promise room, and proxies may drop it |
| The digest as the body's last 32 bytes, with `body=with-sha256` | Chosen. Earlier releases refuse that before the body, and `send` then hashes first, half a second later |
| One read, hashed as it goes | It loses the second promise |
| Two reads side by side | So does this: both may have passed a page before it is changed |
| A quick read first, with XXH3, which the upload's bytes must match before their digest is given | Chosen |

It is for files over 12 MiB with no checksum beside them. `send --all` and the hot folders still hash first.

## Measured

1 GB in memory, on four cores that both gateways, six relays and other work shared, at a load of 80 to 110 on 32 cores. The client of 0.6.0 and this one ran in turn against the same gateways.

| Seconds | Hash first | On the way |
|---|---|---|
| Until it is spooled | 2.84, 2.70, 2.35 | 2.42, 2.08, 2.20 |
| Until its receipt | 6.11, 5.49, 5.01 | 4.81, 4.97, 4.23 |

The first try gained nothing, at a load of 180: 3.03 and 3.53 s until spooled, against 3.27 and 2.73. We had taken the quick read for free, but copying from the page cache was 39% of the client's time.
Page faults were another 12%, since malloc gave each hashed block back. The quick read now has four threads, and the blocks come from the block heap. Those two were not timed apart.

## What stands in the way

The aim was 1.2 s on a quiet machine, which was not tried. Nothing leaves the gateway until it is stored, so the upload and the crossing add up. One `PUT` with no hash took 1.9 s there, and that is now the bound.
