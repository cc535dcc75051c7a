# Status raised a false alarm about etcd, and missed a true one

- **Found by:** an independent tester (a model), on a bank's own etcd.
- **Showed:** a lapsed token brought "No shard can change its owner" for good. With no user, or no permission, status said nothing until an owner died.
- **Cause:** the probe asked for etcd's alarms, which anyone may read, and which refuses a lapsed token with `500`.
- **Fix:** the probe is a claim's own transaction, on a key that never matches, so etcd checks the user, the role, the quota and its quorum.
- **The same mistake:** a failed claim kept an error of its own until that member's next claim, which might never come. Only the probe now sets the alarm, and a call that disagrees with it brings it forward.
- **Cost:** every node is probed, where one was.
- **Test:** `EtcdRegisterTest.RaisesNoAlarmForALapsedToken` and `SaysThatItWouldBeRefusedBeforeAnyCallIs`.
