# A refused change of members was carried out by the next one

- **Found by:** An independent tester (a model), on groups. 0.3.2 has it too.
- **How it showed:** etcd's disk stalled under `group remove 4`, which got `409 group_unchanged`. A later `group add` of another member removed member 4.
- **Cause:** A write to etcd that got no answer was reported as refused, and etcd committed it afterwards. Only the next change reads that key.
- **Fix:** A change that has been sent to etcd stands unless etcd says that another came first. Members merge their lists anyway, and etcd may be emptied at any time.
- **Test:** `Group.RefusesOnlyAChangeThatEtcdCannotHaveTaken`. The first case now gets `204`, and the member leaves at once. With etcd down it still gets `409`, and nothing changes.
- **Cost:** Two changes that are made at once, just as etcd fails, can both stand, as they could when it was emptied. No roster shrinks below three.
- **Considered, and not built:** `504 in_doubt`. The commands then ask the next member, whose `409` would have hidden the doubt.
