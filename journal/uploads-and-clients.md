# Slow uploads, the HTTP client, and requests between members

## Slow uploads

An upload held one of eight turns for up to 250 ms of waiting, and then kept its buffer outside the budget. 500 trickling uploads delayed a batch to another peer by 15 s.

| Option | Verdict |
|---|---|
| A shorter wait | The delay still grows with the number of uploads, and memory is still unbounded |
| `SO_RCVLOWAT`, so that a piece waits in the kernel | The last piece of a chunked or TLS body has no known size |
| Turns that never wait for a client, and part chunks in a file once 8 MiB is held | Chosen. The same batch took under 0.1 s, and memory grew by 7 MiB |

## libcurl

It replaces a hand-written client and response parser, reads the authorities afresh for each connection, and trusts a certificate that a private authority issued.

| On a busy machine | Before | With libcurl |
|---|---|---|
| An idle relay's private memory | 1.7 MB | 2.4 MB |
| Starting the program | 6 ms | 12 ms |
| The lab, for one pair of banks offered 10,000 small batches a second | Kept up | About 7,000 |

I expected its sockets to fit the loop's watches. It closes one that is still connecting before it says so, so each pool has an epoll set of its own.

## Requests between members

Forwarding by HTTP would need every member's API address and certificate, and a way to vouch for the caller. The members' own connections are already
authenticated by the bank's key, so requests go through those, and tokens and the audit log stay at the member that was asked.

At first a lost owner gave `503`. The history checker then saw refused batches delivered. A write has no effect before the owner has its whole body, so
that is the line: before it `503 no_owner`, and after it `504 in_doubt`, whatever a later try says short of success.
