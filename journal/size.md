# How much the source grew after 0.4.1

The aim was for `src/` to grow by at most 10,000 lines from 0.4.1 (8927c37). **That was missed:** it went from 105,965 to 125,732, which is 19,767 more.

## By folder

From `git diff --numstat --no-renames 8927c37 HEAD -- src`, on the day that this page was written. A renamed identifier counts as a line added and a line deleted.

| Folder | Added | Deleted | Net |
|---|--:|--:|--:|
| `custody` | 6,394 | 1,358 | +5,036 |
| `gateway` | 4,003 | 1,205 | +2,798 |
| `protocol` | 3,311 | 1,335 | +1,976 |
| `bank` | 2,077 | 376 | +1,701 |
| `coordinator` | 1,833 | 158 | +1,675 |
| `store` | 1,580 | 161 | +1,419 |
| `admin` | 1,874 | 725 | +1,149 |
| `cli` | 1,358 | 294 | +1,064 |
| `planner` | 1,021 | 181 | +840 |
| The other 12 | 3,660 | 1,551 | +2,109 |
| All | 27,111 | 7,344 | +19,767 |

## What each redesign deleted

Lines are those of that one commit in `src/`, without its later fixes. Files are from `git log --diff-filter=D`.

| Redesign | Commit | Added | Deleted | Files deleted |
|---|---|--:|--:|---|
| A lease decides whether batches are accepted | 45486c2 | 430 | 320 | None |
| Dated traces choose between `503` and `422` | e953d49 | 495 | 631 | `protocol/blame/rounds.*`, `protocol/sending/cut_warning.h` |
| Tombstones judge ended sessions | 91766dd | 596 | 497 | `custody/outbox/epoch_starts.h`, `custody/recovery/uncollected.*` |
| A bill proves that its pages cover the period | 8039745 | 964 | 584 | `admin/ledger_gaps.*` |
| A gateway has a control loop and workers | 6891577 | 1,745 | 724 | None |
| Requests go straight to the workers | 24845ce | 1,123 | 643 | None |
| Releases before 0.4.1 are refused | cd05553 | 122 | 198 | None |

Three other deletions were moves: `custody/compression.h` into `custody/compression/`, `group/replication/folder.h` to `store/folder.h`, and `network/letter_case.*` to `network/spelling.*`.

## Little is left to merge

A search for runs of six identical lines in `src/` found only a list of `using` lines, in three files of `cli/`. Three functions had no caller, and are deleted.
So the growth is not copied or dead code, and only a smaller design or fewer features would take it back.
