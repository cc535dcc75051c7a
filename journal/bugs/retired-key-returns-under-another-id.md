# A retired key returned under another id, unremarked

**Found by** an independent tester (a model), on operating a mesh. A node replaced its key, and a later map dropped the node and gave the retired key to a new id. `map sign` needed no `--accept-weaker`.

**Cause.** Any unrevoked key of a node that had left passed for that node taking a new id.

**Fix.** It passes only if the node held that key when it left, as on a return under the same id.

**Test.** `WeakerMap.ANewIdHidesNoRetiredKey`.
