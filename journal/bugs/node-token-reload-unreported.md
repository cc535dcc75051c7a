# An unusable `node_token_file` raised no alarm

- **Found by:** An independent tester (a model), on the fixes for maps and certificates.
- **How it showed:** The reload ended in `credentials_reloaded`, and its metric stayed 0.
- **Cause:** That file had its own way to report.
- **Fix:** Its result goes to the server's reload.
- **Test:** `test_an_unusable_node_token_fails_the_coordinators_reload`.
- **Cost:** None.
