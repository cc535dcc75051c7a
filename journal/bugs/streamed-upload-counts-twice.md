# An upload that fitted the disk got `429`

- **Found by:** an independent tester (a model), on the store.
- **Showed:** 60 MiB with no `Content-Length` was refused by an empty spool with 100 MiB of room.
- **Cause:** in 0.2.0 the pieces already written counted twice. That was fixed, but the case still failed: a bank that also
  receives could now spool only half of its disk, however large its peers' disks were.
- **Fix:** a spool may take half of its peers' smallest disk, or half of its own if that is more. Among banks that wait for each
  other, the one with the largest disk still keeps half free, and no other's batch is larger.
- **Test:** `Sharing.AnUploadOfUnknownLengthMayTakeWhatOneOfKnownLengthMay`.
  `Room.ASpoolLeavesAsMuchOfTheDiskAsItTakesIfItsBankReceivesToo` now gives the peer a disk as small, which is when the rule is
  needed.
- **Cost:** on a disk under 85 GB, a large peer that is down can hold four fifths of the disk, not two.
