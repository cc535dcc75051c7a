# The Java client never got a large file through a proxy that buffers

- **Found by:** an independent tester (a model), on clients and proxies.
- **Showed:** nginx needed over 30 s to pass 130 MB on to a slow disk. The client hung up, nginx dropped the upload, and every try ended so.
- **Cause:** the limit on stillness was the same for any body.
- **Fix:** after such a try the next waits 90 s more, and then four times as long each time, up to what 20 kB/s would need. Waiting that long at once would stall a send for hours on a gateway that had lost its power.
- **Test:** `test_a_file_crosses_though_a_proxy_is_slow_to_pass_it_on`.
- **Cost:** the file is uploaded more than once.
