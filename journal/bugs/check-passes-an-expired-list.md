# `--check` passed an expired revocation list

**Found by** an independent tester (a model), on access. Every client's certificate then got `401`.

**Cause.** A list's dates were first read for a client.

**Fix.** The check asks the same question of each issuer in the file, and names the one whose latest list has expired.

**Test.** `CertificatesTest.test_a_check_of_the_settings_fails_for_a_list_that_has_expired`.
