# A mistaken founder replaced the records of members that ran 0.3.1

- **Found by:** An independent tester (a model), as a lead from reading [the fix that numbered terms from the founding](old-release-copies-the-identity.md), and then on real processes.
- **How it showed:** A member lost its disk, etcd was empty, and `group create` was run there with this release. The other two ran 0.3.1. They stopped serving for good, also once the founder was emptied and they were upgraded.
- **Cause:** That release follows the records in any heartbeat, and the founder's were higher. It also copied the first term's number, which made each member a stranger after its upgrade.
- **Fix:** A member whose terms count from the founding shows neither them nor that number to a stranger, or to one that it has not yet heard. Such a one gets the list of members, which is enough to call back. Strangers are judged by the higher of the two lists' first terms.
- **Test:** `LaterGroup.DoesNotReplaceTheRecordsOfMembersThatCopyItsIdentity`. Real members of 0.3.1 served beside the founder, and after their upgrade.
- **Cost:** Up to one more heartbeat when two members first meet. A mistaken group that gets as far as a claim still [reaches old members through etcd](another-groups-entry-in-etcd.md). One that has heard a member number goes on showing it its terms, until a stranger's heartbeat comes under that number.
- **Wrong guess:** Every member withholding its terms. One that had copied the identity then passed for empty, and was shown everything.
- **Since:** This fix and its test were removed once no group had to run with a member from before 0.3.3. What such a member left on a disk is still told from the group's own.
