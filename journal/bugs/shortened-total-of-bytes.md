# A total of bytes that a spreadsheet had shortened was called false

- **Found by:** An independent tester (a model), on the commands that people run.
- **How it showed:** Excel saves 12 digits as `1.23457E+11`. Such a total got `false_total`, and with no label it became a fee of the whole amount.
- **Cause:** Only the column `gb` had a precision, so a total of bytes had to match to the byte.
- **Fix:** Such a figure may be out by half of its last digit, and by 0.5% at most.
- **Test:** `InvoiceTest.ASpreadsheetMayShortenATotalOfBytes`.
- **Cost:** None.
