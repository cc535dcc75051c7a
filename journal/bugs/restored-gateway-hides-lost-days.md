# After a restore, lost days passed for days on which the gateway was stopped

- **Found by:** An independent tester (a model), on bills.
- **How it showed:** 120 MB of 126 were missing, with exit 0 and no note.
- **Cause:** The page after the backup's last said that no day lay between, which outranked the peers' receipts.
- **Fix:** A day on which a peer had the bank's receipts needs a page of that day.
- **Test:** `BillTest.LacksADayOfReceiptsThatARestoredBackupPassesOver`.
- **Cost, and what is left:** A lost day on which no peer had receipts still passes unseen. A peer that counts a last receipt just
  after its own midnight makes a stopped gateway's next day look missing.
