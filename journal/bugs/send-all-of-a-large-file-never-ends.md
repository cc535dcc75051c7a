# `send --all` of a large file never ended when it was run again

- **Found by:** an independent tester (a model), on the clients.
- **How it showed:** A preloaded library capped the disk's reads at 125 MB/s, and one of 17 peers already had a file of 800 MB. After 370 s of `send --all`, no other had it, and the gateway had read 46 GB. A first run passed, and so did one for four peers.
- **Cause, from reading the code:** For each `body=spooled`, the gateway checks the whole file again, past the page cache. `send --all` made 16 such requests at once, so each took 102 s. The command hung up after 90 s and asked again, while the earlier readings went on.
- **Fix:** The command makes only as many such requests at once as come to 256 MiB, and always one. Files of up to 16 MiB go as before.
- **Cost:** A disk that could serve several readings at full speed now does one at a time, for a file of over 128 MiB. Each single reading must still end within 90 s.
- **Test:** `test_a_large_file_is_shared_with_one_peer_at_a_time`, in which a proxy counts the requests. The run with the slow disk was not repeated.
