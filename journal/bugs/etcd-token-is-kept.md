# Members kept a token that etcd would never take

- **Found by:** an independent tester (a model), on a bank's own etcd.
- **Showed:** after `etcdctl snapshot restore`, or a new user on etcd 3.4.16, a dead member's shards got no owner.
- **Cause:** the token was dropped only after `400` or `401`. A restored etcd holds the request until its log is as long as when it gave the token, and 3.4.16 refuses with another status.
- **Fix:** any failure drops the token, and any refusal is tried once more after a login.
- **Cost:** one more login after each failure.
- **Test:** `EtcdRegisterTest.LogsInAgainAfterARestore`, and `LogsInAgainWhateverStatusRefusesItsToken` with a stand-in. The tester's case passes on the real 3.4.16.
