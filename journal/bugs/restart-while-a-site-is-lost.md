# A member that restarts while a site is lost waits for it

**Open.** With two members and a witness left, the group stops until the site returns or the staff take over. The test is `Stalls.NoneIfAMemberRestartsWhileASiteIsLost`.

**Why it waits.** Members 1 and 3 are one site, 2 and 4 the other, and 5 is the witness. To members 1, 3 and 5, these look the same:

1. Members 2 and 4 are dead, and 3 has restarted on its own disk.
2. Members 1 and 5 were cut off for a while. Members 2, 3 and 4 went on, and left the shard to 2 and 4, who still confirm batches. Member 3 then restarted on an old disk, and etcd went back too.

Both are within what a group must survive, and in the second any new term loses batches. So no rule that lets member 3 vote is safe, unless it trusts a clock, the disk or etcd.

**Tried.** `tests/models/group.cc` was given a rule 5 that leaves out the other site. With five members and three or four terms, the search did not end in the minute that it was given. So the argument above is by hand.
