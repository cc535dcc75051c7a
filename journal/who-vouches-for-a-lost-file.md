# Who vouches for a file that the gateway has lost

## The problem

A file is in `sending`, was tried, and the gateway does not know it. After a lost disk it must go again. After `fork resolve` has dropped it, it must not.
[Four fixes](bugs/folders-resend-dropped.md) each looked for one more trace of a fork: a record of drops, strangers in the chain, the disk's previous epoch, and a count at both banks.
Each trace is on a disk, and any disk can go back. Three cases were left: a peer of 0.3.3, both disks going back, and a peer that dies before it has stored the count.
`test_folders_send_no_dropped_file_after_both_banks_at_once_lost_the_disks_that_knew` delivered the dropped file.

## The options

| Contract | Verdict |
|---|---|
| Never send such a file again | Exact, but ends all recovery from a lost disk |
| No fork is resolved until the folders have seen it | Exact, and holds nothing. But resolving behind stopped folders is documented, and a restored gateway cannot know that it has folders |
| Folders that have polled without a break vouch for it | They cannot tell a gateway that is down from one that they cannot reach, and it needs a clock |
| A gateway that has run ever since the try vouches for it, at either bank | Chosen. Memory does not go back |

Only the last was built. The sender's word is its `epoch`. The peer's is `peer_epoch`: its own epoch, and the count of forks that it has heard of.
That needs a resolution to wait until the peer has heard of the fork, which takes a round trip. It need not be stored, since a restart ends the epoch.

## What it gains and costs

The check of the chain went, with three of the position's fields. Another program that sends to the same peer no longer gets files held.

A file is now held, where it used to go again, if the gateway lacks it and both gateways have restarted since its try, or the peer runs 0.3.3. The likeliest case is a disk lost while the peer is down.
That history leaves exactly the disks of the one that doubles a payment.
An independent tester (a model) met the other case: with a peer of 0.3.3, a kill of the folders and then a shard's move held 56 unsent files. It found no loss or double in 60,000.
