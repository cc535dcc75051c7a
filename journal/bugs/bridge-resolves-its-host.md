# An `in` bridge did not start where its machine's name did not resolve

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** it exited with `UnknownHostException`.
- **Cause:** `InetAddress.getLocalHost` looks the address up, though only the name was wanted.
- **Fix:** the name comes from the kernel.
- **Test:** `test_a_reader_starts_where_no_name_resolves`.
- **Cost:** none.
