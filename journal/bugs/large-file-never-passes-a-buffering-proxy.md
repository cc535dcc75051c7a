# A large file never passes the members' buffering proxies (open)

- **Found by:** an independent tester (a model), on the clients.
- **How it showed:** Each member stood behind an nginx with its default buffering, on a line of 100 Mbit/s. The hot folders uploaded a file of 150 MB to one after another, hung up each time, and never sent the payment behind it. With only one of the URLs, both went.
- **Cause, from reading the code:** `call_in_turn` ends a call after 8 s in which no byte moved, even if the member has just shown life, and never lengthens that time. A proxy is silent while it passes a buffered upload on, and drops the upload when its client hangs up.
- **Fix:** None was tried.
- **Test:** `test_a_large_file_passes_the_members_buffering_proxies`, expected to fail. Two small proxies of one gateway, which hold an upload for 20 s, stand for the members' own. It passes with one.
