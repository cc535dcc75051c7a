# A running client never showed its renewed certificate

- **Found by:** an independent tester (a model), on the API.
- **Showed:** when the old certificate expired, the hot folders got `401` for good, and `receive --follow` ended.
- **Cause:** only a new connection read the file, and a busy one is never closed.
- **Fix:** the client reads the certificate again with its token, and gives libcurl the text once the key fits. libcurl reuses no connection of another text. Nodes use the same client.
- **Not taken:** a new connection after a `401`, since a streamed upload would be refused once.
- **Test:** `test_a_running_command_shows_its_renewed_certificate`. Its first form revoked the old one, and passed without the fix: the server hangs up on a revoked poll.
