# A file in doubt waits for a person

## The problem

Six known losses and wrong answers of the commands and hot folders had one form. Two histories leave the same disk, and the code guessed.

| The disk shows | It may mean | Or | 0.4.1 |
|---|---|---|---|
| A stand-in for a file in view | `receive` was killed before its line | After it | Printed it again |
| A staged file, on btrfs | It was never moved | It was moved, imported and removed | Showed it again |
| A removed file, under `--collect removed` | It was read | It was a mistake | Promised to fetch it, and collected it |
| No answer from the kernel | No writer | Another user's writer | Sent half |
| A marker that is dated ahead | A fast clock | A stale marker after a `chmod` | Sent half |
| A dropped file in the outbox | A request to send it | A backup | Sent it |

No system call both hands over a file and records that, so the choice is a double, a loss or a stop. Earlier attempts had turned the stop down, since it broke a promise.
That promise has changed: such a file and all later ones wait, and `relaymesh files settle` ends the wait. What was left to design is how to stop seldom.

## On the way in

The cursor has one set of batches in doubt. A kill, a power loss and [another collector](../docs/banks/commands.md#one-collector-at-a-time) all feed it.

| For `receive` | Verdict |
|---|---|
| Every stand-in that is left is a doubt | Simplest. But a stand-in lasts through two syncs and any wait for the reader, so nearly every SIGTERM in a backlog would stop the channel |
| Rename it before those syncs, with signals held | Exact for SIGTERM. Nearly every SIGKILL in a backlog is still a doubt |
| Rename it just before the line, unsynced, and trust that only within one boot | Chosen. The window is one `write` |
| Let the kernel record the line, by `sendfile` with its offset in a mapped file | It would close that window too. But each line then takes a whole slot of a pipe, so a parent that reads after the exit would hang at 16 lines |
| Let a child process print and record | Survives a kill of the parent alone, and costs a second process for that |

Only the chosen one was built. "Within one boot" needs a note, which names the boot for as long as a group is on the move. That also answers btrfs, where it is synced before the moves.
An [earlier attempt](bugs/moves-half-stored-on-btrfs.md#still-open) held every staged file of an earlier boot, and so stopped after a plain reboot.
Now a signal that asks for a stop is put off until the note has gone. The note is renamed, and never made or removed, so a disk with no inode left can still be emptied.

- **How often it stops.** A reader that killed `receive` on reading its third line, on a machine with 75 runnable threads for 32 cores, met the first doubt after 1, 1, 1, 2, 2, 15, 16, 34, 41, 93 and 97 kills, or else the end of the backlog. That is the worst moment, since the line itself wakes the killer.
- **Cost.** One more rename for each path, and on btrfs one more sync for each group. For 2,000 files of 3 kB on that busy machine, in five alternating pairs, 0.4.1 took 0.88 to 1.42 s (median 1.06) and this 0.94 to 2.18 s (median 1.08), with the collector's lease.
- **Later files go back to the gateway.** A wait may last days, and a clean-up of the private folder would have lost whatever was staged behind the doubt.
- **Not `files done`.** Scripts run `files done --all` for files that their importer deletes. That would have collected files that nobody had seen, so doubts have a command of their own.
- **Untried:** a real btrfs volume. The tests use the model of it that real volumes gave earlier.

A gateway that may be from a backup gives some batches as *awaited*. At first `receive` saved those in `held/` and collected them, as the hot folders do. But it has no status, so it exited with 0 and never named them again.
Now each one that its cursor has not passed joins the doubts as it is staged. That needs no new state on disk: a settlement counts only once the cursor has passed its batch, so no settled batch is doubted twice.

For a removed file, heeding requests before removals was not enough: a look may fall between the command's check and its request, and `files fetch --all` would fetch what was just imported.
So the cursor has the rule, and such a file has not vanished. It can still be fetched by name while the command holds the stopped folders' lock.

## A dropped file in the outbox

| Way to ask for it | Verdict |
|---|---|
| Put it in the outbox a second time | A backup can do that too |
| A note that allows one try | A backup can bring back the note |
| A command that submits it, there and then | Chosen. Nothing is stored, so the position lost its field `resent`. The folders file it when it has a receipt, as they did already |

That needs the gateway's list of drops, which goes with its disk. The count of forks outlives either disk, and is in `peer_epoch`. So the folders save it, and if it has risen by their start, the files that they find are in doubt.
It is saved again only once all of those are judged.

- **A wrong guess:** that this would seldom hold a new file. Three tests failed, as they start the folders after a fork with new files waiting. That is the disk of a restore, so they now wait for the start, or settle the file.
  A bank that stops its folders for a fork pays the same: one `again --all`, which refuses a file that is listed as dropped.
- **Two more,** found by an independent tester (a model). The count was saved while a found file still waited for its checksum, so a restart let that go. And a file that had been sent again was listed until its receipt, so `done` could call it unsent: the list now asks the gateway.
- **A backup that is poured in while the folders run** still sent the file, once the list was lost. So did one of the outbox alone. The gateway knew of that loss already, for `trace`, and its pages now say so. A file that is dated before the folders heard the present count is then in doubt. They hear it only when they have a file, so the first one after a fork may be held for nothing.

## The receiver keeps the list

A copy with a new date is just what a bank's program writes, so no date can tell it. Only a list can, and only the receiver has another disk.

| Option | Verdict |
|---|---|
| Hold every file once the list is lost | Sound, and the smallest. But any lost disk after any fork would stop the outbox for the week of the names' retention |
| The folders keep the list | They never see a drop of a file that is already in `sent`, or that `send` sent |
| A filter that both sides join | It can never be cleared, so one large drop would hold every file after each later loss |
| The whole list, in pages | Exact at any size. It needs two new questions, and a new wait before a resolution and after a start |
| 8 bytes for each batch, up to 2,048, with a version | Chosen. Its 16 kB fit into the position that announces the resolution, which the receiver already syncs before anything is dropped. So there is no new question, wait or record |

Only the last was built. A longer list becomes "every batch", which is the first option, but only until the ids of that time are forgotten.
A fingerprint has the id as well as the bytes, or a dropped empty file would hold every empty file. A resolution that is announced and never ends leaves its batches listed, which can only hold a file.

- **The rule of dates stays,** for a resolution under 0.6.0 or earlier.
- **Still unknowable:** if both gateways are from before the fork, no disk knows of it, which is the loss of both.

## Markers

A marker counts by its birth or a plain `touch`. Any other dates count only beside an earlier look, which saw the file unchanged or no marker.
To hold all the rest would have stopped every writer that renames its marker into place on NFS, where no birth is kept. Now that waits only if it happened while the folders were stopped.
The same tester renewed a stale marker's birth with `cp -a` of the root. So beside a file that is a dated copy, a birth counts only if the dates agree.

## Writers

`send` has three answers from the kernel, and refuses on "unknown" unless there is a checksum or `--as-is`. FUSE and cluster file systems count as unknown, since they may grant a lease while another machine writes.
A closed file is sent as `cp` would copy it.

Two costs went on the way. A growing file of 3 GiB was hashed at each look, and is now left while it has a writer and has changed within the time that a hash would take.
And 20,000 waiting files took about half a core. Resting longer in a quiet outbox left 0.34. The rest was the sending thread, which checked every notice each time that it had none of its own: 0.10 without that.
