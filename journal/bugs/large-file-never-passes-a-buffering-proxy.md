# A large file never passed the members' buffering proxies

- **Found by:** an independent tester (a model), on the clients.
- **How it showed:** Each member stood behind an nginx with its default buffering, on a line of 100 Mbit/s. The hot folders uploaded a file of 150 MB to one after another, hung up each time, and never sent the payment behind it. With only one of the URLs, both went.
- **Cause:** `call_in_turn` ended a call after 8 s in which no byte moved, even if the member had just shown life, and never lengthened that time. A proxy is silent while it passes a buffered upload on, and drops the upload when its client hangs up.
- **Fix:** If no member has answered, one that showed life gets a second turn. It may then be still for as long as the upload takes at 20 kB/s, up to the 90 s that a single URL gets. A longer first turn would have slowed the move away from a member whose disk hangs.
- **Cost:** Such a file is still uploaded once in vain to each member, and each of those takes 8 s. A group whose members all hang, but show life, holds a large upload for up to 90 s more at each.
- **Test:** `test_a_large_file_passes_the_members_buffering_proxies`. Two small proxies of one gateway, which hold an upload for 20 s, stand for the members' own.
