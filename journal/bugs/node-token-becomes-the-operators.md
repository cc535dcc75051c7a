# A refused reload gave the node token the operator's scopes

- **Found by:** An independent tester (a model), on keys.
- **How it showed:** The node token was put in `api.token_file` by mistake. The reload was logged as refused, yet that token then opened everything. And a replaced node token still got the next map through its open poll.
- **Cause:** The node token was reloaded apart from the others, so the code that takes and withdraws those knew nothing of it.
- **Fix:** That code is told the node token and the one before it. It refuses either as the operator's, and hangs up on the old one, and on any certificate that is no longer valid.
- **Test:** `test_the_node_token_never_becomes_the_operators_and_its_withdrawal_ends_polls`.
- **Cost:** None.
