# A gateway that was restored from a backup made `bill` fail for that period for ever

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** "Missing: page 2 has only its counts up to ...", with advice that could not come true.
- **Cause:** A backup goes on with the same series and repeats its numbers, and the lost disk's open page was excused only while
  it was the last of its series.
- **Fix:** A page says how long the one before it had counted. An open page is lost, and noted as that, if another page began from
  less and went on past it. That one rule covers an empty disk too.
- **Test:** `BillTest.LacksNoMoreOfAnOpenPageOnceABackupHasGoneOnFromBeforeItsEnd`.
- **Cost:** A few bytes on each page.
- **What failed, and what is left:** Times on a page are in seconds, so a snapshot from the very second of the last posting can
  still leave a page named as incomplete.
