# `map publish --wait` repeated a `403` until its timeout

**Found by** an independent tester (a model), on access. A token with only the scope `publish` cannot list the nodes, and no page said so.

**Cause.** The wait repeated its question whatever the error.

**Fix.** It ends at once if the token is refused, with the coordinator's message, which names the scope. The table of scopes says so. Opening the list to that scope would have shown a signing desk more than it needs.

**Test.** `AccessTest.test_publish_says_at_once_that_its_token_cannot_wait`.
