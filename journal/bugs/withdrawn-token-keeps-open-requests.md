# A withdrawn token was still given batches

- **Found by:** An independent tester (a model), on earlier testers' leads.
- **How it showed:** A long poll that was open when its token was deleted got a batch that was sent 20 s later. An open upload was delivered too.
- **Cause:** A token was checked only as its request began.
- **Fix:** A reload closes the connection of each open request whose token has gone, or has lost a scope.
- **Test:** `test_a_withdrawn_token_ends_its_open_requests_and_no_others`.
- **Cost:** A program that still waits under its old token must repeat that request.
- **Rejected:** Answering `401`. That promises that nothing has changed, and an upload that waits for its receipt has been accepted.
