# Where old receipts are kept

A receipt was `404` once its name was forgotten, after a week. Auditors ask years later.

| Option | Why not |
|---|---|
| Keep the names for ten years | An id could never be used again, each name takes 5 bytes of memory, a start reads every slice's summary, and `max_names` would stop the spool |
| A file of JSON receipts for each day, beside the store | About 1 KB a receipt. A group copies only what passes through `store::Disk`, and a crash could fall between the file and the journal |
| **Runs of labels in the store's segments** | Chosen. A proof is stored only for the last batch under each head, and the others are worked out from the chain |

None of the others was built. A run is made when names are about to go, and not when the receipt comes, so the path of a batch does no more work, nothing is on the disk twice,
and one commit holds both the run and the forgetting. A quiet session forgets a name at a time, so runs gather in the journal until they fill a volume.

The vault has no index of ids, which would need memory for each. A search by id reads the session's volumes, and a period skips those outside it.

A list of receipts alone would verify with one taken out. So the gateway seals each page, bound to the header and to the page before. A single seal for the whole file
would need one member of a group to hold the state of an export.
