# Hot folders that are told, and do not guess

## The problem

0.3.3 listed 19 known issues about hot folders, and all ten of its ways to lose or spoil data. Nearly all had one of two causes:

| The folders guessed | From | But this leaves the same disk |
|---|---|---|
| That a file was complete | Renames, markers, dates of 1970, multiples of 512 bytes, birth times, the order of inodes | An interrupted `rsync -P`, or `tar` on a full disk |
| That a deleted file was read | Opens seen by inotify, the pace of deletions, the arrival of a new file | An `rm -r` that fails, pauses or runs over NFS |

We knew that no further rule could help, since several tests that were expected to fail made exactly the calls of a test that had to pass.
The rules also needed inotify, so they differed over NFS and after downtime.

## The options

| A file is complete when | Verdict |
|---|---|
| It was renamed in | `rsync -P` renames half a file in |
| It has a marker | `tar` brings the marker after a failed write. Kept as an opt-in |
| It has been quiet | A dead writer is quiet. Kept as an opt-in |
| A file beside it has its length | A preallocated or rewritten file has the right length too |
| A file beside it has its SHA-256 | Chosen. It depends on no order, clock or tool |

| A file is collected when | Verdict |
|---|---|
| It is saved | A lost disk loses unread files, as in 0.2.0 |
| It is removed | As above. Kept as an opt-in |
| It is moved to `done`, and comes back by itself if it is deleted | A reader that imports and deletes would pay twice |
| It is moved to `done`, and the bank decides about one that vanished | Chosen |

Only the chosen ones were built. The guessing design is in 71352cd, and 5dda082 replaced it.

## What was given up

- Banks must change their programs, or opt in to a stated risk. An old root does not start until they choose.
- A rename alone sends nothing. Such a writer now needs `--settle`, and waits for it.
- Order is by name, not by arrival. Files that were in an outbox before the upgrade keep the order of their change times.
- `*.sha256` cannot be sent by hot folder.
- `--collect removed` is weaker than 0.3.3, which waited five seconds and caught many a failed `rm -r`. It keeps one guard: files that go with their folder have vanished.
- `--require-ready` no longer suspects a file of whole blocks, or one dated 1970.
- `--settle` takes another user's file without `CAP_LEASE`, and a file that is settling holds back no other.
- Files of a removed inbox are no longer fetched into `held/` unasked.
- Their tests went with these rules. Two seeded ones stand in: any deletions among reads and restarts, and real broken copies. The second passed on 20 of 20 seeds, five at a time on two cores.

## Details that took thought

- **The checksum moves first.** If the file moved first, a kill would leave its checksum for the next file of that name. For an empty file, that matches any file that has just been created.
  It is renamed into the private folder, and put back at the start if its file did not follow. It then also shows a write after the taking, and a file that was withdrawn.
- **A listing is no snapshot.** A look can find `b` ready and miss `a`, which was ready first. So a file goes only after one more look, and after each lower name that this found.
  Taking all up to the first look's highest name is simpler, but reorders one of two interleaved writers.
- **`done` is cleaned by the cursor's record, not by dates.** A bank may have had its own `done/PEER` for years, and a move may come days before the collection.
- **After a fork, numbers come again.** An old file in `done` would then vouch for a new one that was deleted. It is compared, and renamed if it is another.
- **The watch is `F_NOTIFY`.** It only wakes a thread. inotify allows 128 instances, so it needed a shared one, with its own thread and tables.
- **With no record of a peer's firm, files wait.** That replaced the second copy of the keys in an extended attribute. One command releases them in order, where they had to be moved out and back.
- **The lease stayed, for the opt-ins alone.** It does not depend only on the disk, but it can only delay a file, and users of `--settle` rely on it.
- **A full disk can now free itself.** `ordeal_test.py` once waited in vain for "No space left". Taking needs no room, and filing deletes checksums: with 13 pages freed on purpose, twelve files were filed with no complaint. The test now holds the checksums open.

## Size

`src/bank` went from 4,762 lines to 3,940. The aim was 1,000 fewer, and it was missed by 178. Nine files of 699 lines went whole, and about 300 more lines from the outbox and the collector.
The aim left out what the contracts need: reading checksums, `done`, vanished and withdrawn files. `src/cli` gained about 300, for the options and `files`.

## Speed

`bench/gateway/files.py --only folders`, with 3 kB files both ways at once. It had 14 cores of a machine with a load average of 60 to 90, and both banks shared one ext4 disk with that other work. Each figure is one run.

| Files a second, each way | Files | On tmpfs | On disk |
|---|---|---|---|
| 0.3.3, by rename | 5,000 | 1,976 | 1,298 |
| With checksums | 5,000 | 2,037 | 1,137 |
| The same | 20,000 | 2,484 | 1,369 |
| The same | 8,000 | | 1,367, 1,361 |
| And `sync_file_range` before a group's syncs | 8,000 | | 1,514, 1,375 in turn with those. Then 1,469, 1,546, 1,208, 1,644, 1,617 |

So the aim of 2,000 is met on tmpfs, and missed on that disk. The last change gains perhaps 5 to 10%, which is near the noise. Of the runs of 20,000 files, in seconds for one bank:

| Step | Thread | tmpfs, of 8.1 | Disk, of 14.6 |
|---|---|---|---|
| Finding and hashing | Taking | 1.4 | 1.3 |
| Syncing and moving | Taking | 1.3 | 9.2 |
| Two look-ups, and the id | Sending | 2.3 | 3.0 |
| Uploading | Sending | 2.8 | 4.5 |
| Asking for receipts | Sending | 1.9 | 2.0 |
| Filing them | A thread of its own | 2.2 | 8.3 |

We expected the second hashing to matter. It does not: on disk the limit is a sync for each file and each receipt, and otherwise four HTTP calls for each file.
One `syncfs` for a group was not tried, since it waits for every other program's writes. A call that looks up many ids, and one that gives many receipts, are next.

## A file in `done` is checked against its batch

Names were recorded when files were shown, so one that 0.3.3 had shown was matched by its number alone. Another peer's daily file, with the same number and name, passed for any.
Now the gateway's list says what the file is called and what it holds, and the folders keep no names. That costs a second hashing of each file, and a list for each look.
`InboxGoes.NeverAndNorDoesOne...` both failed before.

## A volume that goes between a checksum and its file

`ordeal_test.py` once delivered a file 15 places late. Its volume had gone between the two moves, and the checksum was put back only after the next look at the outbox.
It is now put back first. `SendingFaults.AFileKeepsItsPlaceThoughItsVolumeWentJustAfterItsChecksumWasTaken` failed before.

[Many files in a request](many-files-in-a-request.md) has the size and the speed since.

A later search for the missing lines, at 3,944, found no function without a caller and no repeated logic, only namespace aliases and structs of like shape. What is left is channels, groups' members, many batches in a request and the upgrade from 0.3.3, so the aim stays missed.
