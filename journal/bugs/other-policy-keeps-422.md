# Another session's policy kept a feasible session at `422`

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** Two sessions shared a trunk, and one could reach it only by a relay that had died. After the trunk's repair the other got `422` without end. In the
  mirror case its cut was broken, and it went on accepting batches.
- **Cause.** A link was tested only under the policy of the session that had found or first wanted it. That session had no working way to it, so it was neither cleared nor proved.
- **Fix.** If that policy gives no route that avoids the known failures, the gateway's other policies are tried, and the test belongs to the first session that has one.
- **Test.** `TwoPolicies.*`, and the tester's two cases.
- **Cost.** One search for each distinct policy, only for such a test.
