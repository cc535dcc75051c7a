# A large fork could be neither listed nor resolved

**Found by** an independent tester (a model), on backup and restore, with 200,000 batches in doubt.

**Cause.** The list was one answer, longer than the client takes, and `--resend-all` posted every id back.

**Fix.** `?after=SEQ` gives a page, which the commands and the hot folders use, and `{"resend": "all"}` needs no ids. The gateway keeps the list, and no longer works it out for each request.
With no `after` the answer is whole, as before.

**Test.** `tests/api/forks_test.py`, over two pages. The tester's script has the full size.
