# A held certificate, and one under a revoked authority, got in

- **Found by:** An independent tester (a model), on the fixes for maps and certificates.
- **How it showed:** A hold ended with a later list of a renewed authority of the same name, which the fix for delta lists had brought. And a revoked authority above the trusted one went unseen, though the client showed it.
- **Cause:** Lists were matched by name alone, and only the last hold was remembered. Above the verified chain, only trusted certificates were followed.
- **Fix:** Each hold ends only by a list of the same key and scope. The climb also uses the client's chain. A serial number that either key revokes stays revoked, since RFC 5280 lets a new key sign lists for the old.
- **Test:** `test_every_list_counts_for_every_certificate_of_the_chain`.
- **Cost:** None.
- **What is left:** An authority that is neither trusted nor shown has no known serial number, so no list can name it.
