# A write to etcd was sent twice, and lost to itself

- **Found by:** An independent tester (a model), on groups.
- **How it showed:** etcd took a `group add`, and the kept connection broke before the answer. The command failed with "another change came first", and the member was added by the next change.
- **Cause:** libcurl sends a request again if a kept connection dies before any answer. The register counted only its own tries, so it trusted a failed comparison after one.
- **Fix:** A swap says whether the key now has its value, however often it was sent. No two claims have one value, and two like changes of members may both succeed. A change that loses reads the list again, in case another was made on top of it.
- **Not chosen:** A fresh connection for each write. It costs a handshake in every failover, and a proxy may repeat a request too.
- **Test:** `EtcdRegisterTest.SwapsOnlyWhatIsExpected`.

The same tester could not use an etcd with users, or one that was started from a file, which leaves the JSON API off. Both errors blamed its version.
They now name the remedy, and a member can log in with a password. gRPC would need neither the setting nor a password, since it takes the user from the certificate. It was not chosen: groups that reach etcd through an HTTP/1.1 proxy would need the JSON API kept beside it.
