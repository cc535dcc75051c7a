# A stop left a waiting submission out of the audit log

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A `PUT` waited for its receipt, and the gateway got SIGTERM. The batch was delivered, and no line said which token had sent it.
- **Cause:** A line is written with the answer, and a server that went dropped its observers.
- **Fix:** They are told that there was no answer, and the line says `in_doubt`.
- **Test:** `test_a_stop_leaves_no_waiting_submission_out_of_the_audit_log`.
- **Cost:** None.
- **For a crash:** The log now copies each accepted batch from the store, and a request that waits has a `begin` line. The test is `test_a_crash_leaves_no_waiting_submission_out_of_the_audit_log`.
