# Paths that share a sync

## The problem

`receive` took 122 s for 100,000 small files on disk, where `send` takes 11 s. The files' bytes already shared their syncs, 1,000 at a time, and so did the hot folders' moves.
But `receive` synced both folders between each file's move and its line: two syncs in turn for each file, with a new inode for its stand-in.

## What sharing must cost

A line cannot be taken back, so the disk must show, before it, that the file may have been printed. If one sync covers N lines, a power loss cannot tell which of them were.
So N files are then [in doubt](files-in-doubt.md). No design avoids that: exactly one doubt needs a sync for each line, which is 35 s or more for 100,000 on this disk.

| Option | Verdict |
|---|---|
| One sync for the group of 1,000 | It saves 3 more syncs in 100 files, and leaves 1,000 for the staff to settle |
| Runs of up to 64 | Chosen. Each file is still synced before its line, and no path comes twice. A kill still doubts at most one, since the renames around each line stay |
| Always 64 | A stalled reader would leave 64 files in view with no line, and the next collector would doubt them after a clean stop |

So a run is only as long as the output is sure to take at once: any length for a file, and what fits for a pipe. A slow importer gets one file at a time, as before, and loses nothing by that.
So do a terminal and a socket, which promise no room, and btrfs, where the recovery counts on one move at a time.

After a kill at a line, the rest of its run is in the folder already. Those paths are printed once the doubt is settled, unless the private folder has been cleaned out meanwhile.

## Measured

Files of 3 kB into a pipe, on ext4 with no journal, and four cores at a load of 200 to 390 on 32. Each figure is one run.

| | Before | After |
|---|---|---|
| 3,000 files, in turn | 13.6 s, and 1.75 CPU-s | 1.2 s, and 0.69 CPU-s |
| Their syncs, apart from each file's own | Over 6,000, by the code | 121 |
| 20,000 files | | 7.6 s, and 4.5 CPU-s |
| 100,000 files, at a load of 125. The aim is 15 s | 122 s, on another day | 39.6 s, and 26 CPU-s |

Two smaller changes are in those figures, and were not timed apart. A stand-in is a hard link, and no new inode. And a folder is listed by `readdir`, since each group lists all that is in view.

## What stands in the way

The profile is flat, and 86% is the kernel's: three renames for each file 26%, opening 11%, the files' own syncs 20%. Fetching, syncing and showing a group take turns.
The next things to try are to fetch a group while the last is shown, and to write a small file under its staged name at once.
