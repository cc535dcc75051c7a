# Mounted keys were refused, a command as PID 1 ignored SIGTERM, the example missed IPv6, and health checks were warnings

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** each assumed a plain host: a key of mode 600, a default action for signals, IPv4, and a port that only neighbours
  call.
- **Fix:** a key's group may read it, commands handle the signal, a wildcard address takes both families, and links no longer use
  TCP. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `MembershipTest.ReadsAKeyThatItsGroupMayReadButNotOneThatAnyoneMay`,
  `test_the_first_process_of_a_container_ends_when_it_is_told_to` in `tests/api/program_test.py`, and
  `Paths.TheExampleSettingsServeAMapOfIpv6OrOfNames`. Twenty bare connections to the API logged no warning when tried, and no test
  checks that.
