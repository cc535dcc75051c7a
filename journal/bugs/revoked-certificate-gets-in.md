# A revoked certificate got in

- **Found by:** An independent tester (a model), on certificates.
- **How it showed:** It got `200` once a delta list followed the full list that revoked it. So did a certificate whose authority was revoked.
- **Cause:** OpenSSL was left to judge. It reads only the issuer's newest list, takes a delta list for a full one, and checks only the client's own certificate.
- **Fix:** `RevocationLists` looks for every certificate of the chain in every list. OpenSSL sees only the full lists, and says whether the issuer has a current one.
- **Test:** `test_every_list_counts_for_every_certificate_of_the_chain` in `tests/api/certificates_test.py`.
- **Cost:** None.
- **What failed, and what is left:** OpenSSL's own check of the whole chain needs a list from every authority, which the manual never asked for.
  It would have locked out sound clients at an upgrade.
