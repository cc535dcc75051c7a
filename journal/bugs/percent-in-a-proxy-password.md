# A proxy's password with `%20` was changed

**Found by** an independent tester (a model), on a DMZ. The node never reached the coordinator, and its log blamed the proxy.

**Cause.** libcurl 7.88 percent-decodes the options for the name and the password, though its manual says so only of the option that takes both.

**Fix.** The login goes in that option, with each half encoded, which is right in every release.

**Test.** `Http.AProxyGetsItsLoginAsItIsWritten`.
