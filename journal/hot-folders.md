# Hot folders: where they run, and when a file is complete

## A client, not a part of the gateway

The first sketch put them inside the gateway, on the custody of batches. They became `relaymesh folders`, a client of
the HTTP API, before any code was written, so this choice has reasons and no numbers:

- A bank's folders are often on NFS or SMB, where any call may block for minutes. In a process of its own that stalls
  one peer's thread, and not the loop that carries every session.
- The gateway's unit can then be denied the bank's file system, and the folders' unit the gateway's key.
- `relaymesh receive` needs the same crash-safe collector, so it is written once.

The price is one more unit, and one more copy of each byte over loopback.

## When is a file complete?

| Test | Catches | Misses |
|---|---|---|
| Temporary names | Writers that rename | `cp`, and any program that writes in place |
| Unchanged for a while | Writers that keep writing | One that pauses for longer: a slow SFTP upload, a report that waits on a query |
| inotify's close-after-write | Those too | Whatever happened while the process was down, and the first of two writers |
| A read lease (`F_SETLEASE`) | Any open writer, at the moment of the move, with no state to keep | Other users' files without `CAP_LEASE`, and network file systems |
| A marker file | Everything | Nothing, but every writer must be changed |

The default is the first, second and fourth together. Where no lease can be had, falling back on the quiet time would
send half a file of payments without a word, so the file waits for a marker and the log says why.

The lease is held across the rename, and read again after it: a writer that opened the file in between is waiting on
the lease, and gets its file back. The upload checks the file's change time after every piece, and breaks the
connection before the last byte if it moved.

No test but the marker can tell a finished file from one whose writer died. That is stated in the manual.

## Order

Change time, not modification time: `mv` and `cp -p` keep an old modification time, and the bank means the order of
arrival. A listing is no snapshot, so it can show a later file and miss an earlier one. The scan therefore stops at the
first file that has not settled, and does not skip it.

## Exactly once, when the reader removes files

"Rename into the inbox, then record the position" shows a batch twice if the process dies in between and the bank has
imported and removed the file meanwhile. "Record, then download" loses it. So batches are synced in a private folder,
then the cursor is written, then they are renamed. After a crash, what is still staged has not been shown.

## A mistake found by reading

The dispatcher submits a file again when the gateway no longer knows its id, which is right after a lost disk. After a
fork it would have sent the very batch that the operator had just chosen to drop. Files in doubt now move to `failed`
as soon as the fork is seen. If the folders are not running at any time during the fork, they cannot know.
