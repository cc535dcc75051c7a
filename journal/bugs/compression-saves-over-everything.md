# `status` said that compression would have saved 130%

- **Found by:** An independent tester (a model), on earlier testers' leads.
- **How it showed:** Over 400 MB of repetitive text, the figure went from 59% to 148%.
- **Cause:** Each sampled chunk's saving was scaled by the odds of its draw, and set against the exact bytes sent.
- **Fix:** The sample gives the share that is saved, and that is applied to the bytes sent.
- **Test:** `Delivery.CompressionWouldSaveNoMoreThanWasSent`.
- **Cost:** None.
