# The manual's restore failed on a new machine

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** The page on replacing a gateway pointed to the steps for a damaged disk. They failed, and the gateway started without its old receipts.
- **Cause:** `/var/lib/relaymesh` does not exist before the first start.
- **Fix:** The page gives the one line that unpacks the backup there.
- **Test:** None in the repository, whose test follows that page with an empty store. The line was run once, on the finder's machines.
- **Cost:** None.
