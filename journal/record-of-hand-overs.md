# A record of each hand-over

## The problem

Testers made `receive` and the hot folders lose or double files in 14 ways. In most, the collector took something for proof of a hand-over that was none:
a staged file that was gone, a twin in the folder, or a mark at the gateway that it had set itself. What was only staged was known only in memory.

## The design

A batch is collected only on a record that it was handed over, or on the staff's word.

```
 cursor: unshown                                                          cursor: handed over
 SEQ-NAME (staged) ──► SEQ^NAME (in view) ──► SEQ=NAME (printing) ──► SEQ@NAME ──► marker removed
```

The cursor lists the staged batches, and collection stops at the first. Each hand-over leaves a marker, `SEQ@NAME`, which lasts until the next save of the cursor.
The hot folders print nothing, so they make that marker just before the move, and it counts once the staged file is gone.

| The cursor says | The private folder has | So the batch is |
|---|---|---|
| Unshown | The staged file, or a stand-in whose file is in view | Still to be handed over |
| Unshown | The marker | Handed over |
| Unshown | Nothing | In doubt, unless this process staged it and never moved it |
| Handed over | A staged file | In doubt: the file is from a backup |

A cursor of 0.7.0 has no such list, and takes it from the private folder. While the list or the doubts are not empty, the cursor has a version that earlier releases refuse.

| Option | Verdict |
|---|---|
| Save the cursor after each file | Three syncs for each file |
| The list, with no markers | Every kill doubts a group of up to 1,000 |
| Markers for `receive` alone | Under `--collect removed`, every kill would doubt the files that a quick importer had taken |
| Put the staged files back to "missing" at a clean stop | It would spare the doubt after a clean-up, and fetch up to 16 GiB again after every stop |
| Delete `held/` altogether | A cursor that is past the end of an old disk has no chain that the gateway can check, and needs it |

## Telling a kill from a failed volume

After a kill the markers are exact, and one file is in doubt at most. After lost writes they are an earlier state, which looks exactly like an earlier kill. So the witness must lie outside the volume.

| Witness | Verdict |
|---|---|
| `boot_id` | It misses a volume that fails and is mounted again |
| None: always doubt the run | Every kill would doubt up to 64 |
| A file in `/dev/shm` | It is litter, and each container has its own |
| The mount's id | It changes with each container and each start of a sandboxed unit. It is the fallback, except [in memory](bugs/kill-in-a-sandbox-doubts-a-run.md) |
| The inode number of the file system's entry in sysfs | Chosen. The entry is made when the kernel first mounts the volume, and is the same in every namespace |

sshfs cannot sync a folder. A loss of power at its server, under a client that reconnects, is therefore unseen, and was not tried.

## The random test

`tests/api/hand_over_ordeal_test.py` runs real collectors through 60 seeded turns of kills, power cuts, clean-ups, restores, late mounts, standbys, lost disks and an ended session.
Its checker is the bank's own record of imports. Eight causes were put back, one at a time, in a patched build. The first four were tried on an earlier form of the test, with 40 turns.

| Cause | Seeds that caught it |
|---|---|
| Collection passes the staged batches | 4 of 4 |
| A late mount keeps the lease | 2 of 4 |
| The hot folders collect what is awaited | 2 of 4 |
| A power loss is taken for a kill | 2 of 4 |
| A staged file that is gone was handed over | 5 of 5 |
| A file that leaves the folder ends its doubt | 5 of 5 |
| A twin counts as printed | 3 of 5 |
| The lease claims only the unread files | 2 of 5 |

That earlier form missed the last four in all of four seeds. They need a fault straight after a kill, or an idle collector after a lost disk, so the test now favours those.
It has no lost write, failed rename or new mount of a volume. `bank_test` has those.
The true code passed seeds 1 to 50.

## Measured

`receive` of a backlog of 10,000 files of about 12 bytes into a pipe, on ext4 and four cores of a machine at a load of 160. The two programs took turns at one gateway.

| | 0.7.0 | With the record |
|---|---|---|
| Seconds | 2.93, 3.25, 3.37 | 3.87, 3.88, 4.71 |
| CPU-seconds | 1.40, 1.42, 1.56 | 1.80, 1.77, 2.10 |

So it takes 20 to 40% longer. Each file costs one more rename and `lstat`, each group one more save and more listings, and 128 files share a sync where 1,000 did. These were not timed apart, and nor were the hot folders.
