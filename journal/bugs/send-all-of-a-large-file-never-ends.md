# `send --all` of a large file never ends when it is run again (open)

- **Found by:** an independent tester (a model), on the clients.
- **How it showed:** A preloaded library capped the disk's reads at 125 MB/s, and one of 17 peers already had a file of 800 MB. After 370 s of `send --all`, no other had it, and the gateway had read 46 GB. A first run passed, and so did one for four peers.
- **Cause, from reading the code:** For each `body=spooled`, the gateway checks the whole file again, past the page cache. `send --all` makes 16 such requests at once, so each takes 102 s. The command hangs up after 90 s and asks again, while the earlier readings go on.
- **Fix:** None was tried.
- **Test:** None yet.
