# A leading line break, or a whole URL, got `400`

**Found by** an independent tester (a model), as a lead.

**How it showed.** RFC 9112 has a server ignore an empty line before a request, and accept `GET http://host/path`. Both
were refused.

**Cause.** Neither was provided for.

**Fix.** One empty line is skipped, and the scheme and host are ignored.

**Test.** `tests/http/http_test.cc`: `TakesALineBreakBeforeARequestAndAWholeUrl`.
