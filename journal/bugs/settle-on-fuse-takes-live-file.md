# With `--settle` on FUSE, a live writer's half file was sent

- **Found by:** an independent tester (a model), on the hot folders' latest fixes.
- **Showed:** on bindfs, a writer on the far side sized its file first and kept its date. The peer got 7,000 of 20,000 bytes, and zeros. No release had it.
- **Cause:** [a fix](chmod-job-stops-settling.md) ignored the change time everywhere but on NFS and SMB. The watch misses far writers on any shared file system.
- **Fix:** it is ignored only on file systems that are known to be local.
- **Test:** `DropFolderTest.AndOneFromTheFarSideOfASharedFileSystem`.
- **Cost, and open:** on the others a frequent `chmod` stops a settling outbox, as in 0.3.1. Only a file's bytes tell it from such a write there, and reading them at each change was not tried. `WhereAChmodStillHoldsBackNoFile` is expected to fail.
- **Closed since:** A file whose change time alone has moved is hashed again, so a `chmod` holds back none. One that grows after its receipt goes to `failed/`.
