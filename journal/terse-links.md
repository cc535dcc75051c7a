# Terse links

## The problem

A hub at 2,500 small batches a second [billed 1.18 of its optimum](bugs/sparse-batches-pass-the-bill.md) with no fault, where 1.15 is promised. No one cost explained it.
On a smaller hub, the links' own acknowledgements were 0.022 of the optimum.

## The choice

Commit 4556cec gave links [a second format](../docs/contributors/links.md#terse-links). Each gain is from one run in the lab, on a hub of 90 banks and 200 relays. Such runs repeat to about 0.003.

| A terse link | Gain, as a share of the optimum |
|---|---|
| Sends only the bytes in which a frame's header differs from a recent one's | 0.009 |
| Puts its acknowledgement in a datagram of data, and sends none early beside one | 0.007 |

Both work below the frames, so plans, tags and messages keep their formats. A link is terse only if both ends offer that in their greetings, so a mesh is upgraded one node at a time.
The bug's file has the changes above the links that came with these, and four that did not pay.

## A cap on the saving

The ledger counts each frame by a formula, and is promised within 2% of the wire. With tiny batches in series, it then [gave 1.06 to 1.11 of the wire's bytes](bugs/ledger-overcounts-terse-links.md).

| Option | Verdict |
|---|---|
| A discount in the formula | A gateway does not know which links are terse, so none is right for all |
| Relays tell gateways what they have saved | It would keep the whole saving. Not built |
| A link saves only while it costs at least 0.99 of the formula (e2d7191) | Chosen. The ledger then gave 1.013 to 1.018 |

## What it costs, and what is left

Each link takes up to 32 kB more, and a copy of each small frame. There are two formats to keep, so the links' tests run in both, as `links` and `links_plain`. A link to a release up to 0.4.0 gains nothing.

With all the changes of 4556cec, the small hub went from 1.181 to 1.154. With the cap, and [bytes weighed](bugs/bytes-pass-the-bill.md), it is 1.160, so it still breaks the promise.
