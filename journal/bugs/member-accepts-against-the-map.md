# A member that lacked a relay accepted batches that the map could not protect

- **Found by:** An independent tester (a model), on groups under faults, as a lead.
- **How it showed:** Four batches of one run got `202` while the map gave their session too few routes for its z. They were held, and not sent.
- **Cause:** A member that reaches fewer relays than another refused nothing, since another may have the routes. No member has routes that the map lacks.
- **Fix:** It holds a batch only if the cut has failed, and refuses if the map is too thin.
- **Test:** `test_members_accept_no_batch_for_a_session_that_the_map_cannot_protect`. It failed 7 of 7 runs before.
- **Cost:** None.
