# An `out` bridge did not start with its settings from a pipe

**Found by** an independent tester (a model), on the JMS bridge. It was in no release.

**Cause.** The default `name` has the real path of the settings, which a pipe lacks. Only an `in` bridge used to need it.

**Fix.** An `out` bridge then takes the path as given. An `in` bridge says that it needs a `name`, since two with the same would share a lease.

**Test.** `test_an_out_bridge_takes_its_settings_from_a_pipe`.
