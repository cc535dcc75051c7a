# A gateway that may have been replaced gave `session_closing` unasked

- **Found by:** An independent tester (a model), as a lead.
- **How it showed:** With its peer silent, as it is towards a replaced gateway, the final `409 session_closing` came at once. The replacement may have delivered that batch before the session closed.
- **Cause:** The refusal says that the id is new, but was not among those that are confirmed with the peer.
- **Fix:** It is now.
- **Test:** `test_an_isolated_gateway_does_not_refuse_for_a_closing_session_what_may_be_delivered`. `api_errors` required the `409` with the peer down, and now asks for it with `Cache-Control: max-stale`.
- **Cost:** While a closing bank is down, a new batch for it gets `503` after 5 s, until the session is removed.
