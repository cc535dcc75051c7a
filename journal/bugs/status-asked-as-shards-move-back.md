# A test asked for a group's status just as its shards moved back

- **Found by.** CI, in `install_groups`.
- **How it showed.** After a rolling upgrade, `group status` exited with 1: eleven shards with no peers were not served, and the last member owned none.
- **Cause.** That member had returned about 3 s before, which is when shards move back to it. The test asked once, at whatever moment its other checks had ended.
- **Fix.** It waits until that member owns shards again and all are served, which it did not check before. The product is unchanged.
