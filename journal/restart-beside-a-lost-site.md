# A restart while a site is lost

Members 1 and 3 are in site a, 2 and 4 in site b, and 5 is the witness. Site b is lost, so 1 and 3 hold every shard. If 3 now restarts, it waits for word from 2 and 4 ([rule 5](../docs/contributors/replication.md#the-rules)), and the group stops. This is still [open](../docs/known-issues.md#groups-sites-and-takeovers).

## Why it cannot just go on

Members 1 and 5 see the same in these two histories, unless etcd tells them, and etcd may have gone back.

| | Before it stopped, member 3 | Then |
|---|---|---|
| A | Did nothing more | It restarts on its own disk |
| B | Heard site b again, but no longer 1 and 5. It won a term with the votes of 2 and 4, and 2 went on from there | It restarts on an old disk, and hears only 1 and 5 |

In B, a term that 1, 3 and 5 elect would lose what 2 has confirmed. So a fix must make B impossible, and cannot be a shorter wait.

## Options

All were worked out on paper, and none was built.

| Option | Verdict |
|---|---|
| Trust etcd's entry | The promise that etcd may be restored or emptied would go |
| Take a lost site's members out of the roster, by rule 10 | The model allows it, and needs no new message. But it costs three terms for each shard each way. And only an owner that serves can put them back, so if 1 then dies, the return of site b no longer helps |
| A member that stops in good order leaves its pledges with the others | Sound, and no new rule for claims. It does nothing for a crash, which the test has |
| A member that is no holder of any served record need not wait | Sound, since only holders claim. It helps the witness, whose restart stops nothing |
| **A claim that follows a record in one site needs the vote and the note of another member of that site, or of a witness** | The one to build. Then 1 or 5 knows of B, so 3 need hear only those, if both have caught up |

The last needs four things.

- Member 3 must know that the record has served. One that was only written may have a rival from the record before.
- Its former process must have kept the new rule, so heartbeats must say which do, and the others must remember that.
- With 1 and 5 dead and site b back, the group would wait where today it serves. `group take-over` must then be allowed, and `group remove` must count on it.
- `tests/models/group.cc` first, with a search that fails without each of those.
