# A second upgrade erased what 0.3.3 had logged meanwhile

- **Found by:** An independent tester (a model), on backups and upgrades.
- **How it showed:** A coordinator went back to 0.3.3, published a map and was upgraded again. The line of that publication was gone.
- **Cause:** A start cuts off all after the last signed line, as what a crash left.
- **Fix:** Whole lines with no chain go to `audit.log.unsigned` first. Taking them into the chain would have let anyone who can append to a stopped log have a line signed.
- **Test:** `AuditLogTest.WhatAnEarlierReleaseAddedToTheChainIsSetAside`.
- **Cost:** None.
