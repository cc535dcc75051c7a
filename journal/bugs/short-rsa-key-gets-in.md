# A certificate with an RSA key of 2,047 bits got in

- **Found by:** An independent tester (a model), on certificates.
- **Cause:** OpenSSL rounds a key's strength to a multiple of 8 bits, so its level 2 takes keys somewhat under 2,048.
- **Fix:** The length of each RSA key in the chain is checked.
- **Test:** `test_each_refusal_has_its_cause_and_a_withdrawal_reaches_open_connections`.
- **Cost:** Such a certificate must be replaced before the upgrade.
