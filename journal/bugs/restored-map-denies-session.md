# A restored gateway denied the sessions that its old map lacked

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** A gateway came back from a backup older than a peer, and could not reach a coordinator. That peer's receipted batches got `404 unknown_peer`, and `receive --all` said that nothing was new.
- **Cause:** The map is restored with the disk, and was trusted though the relays had shown a later version.
- **Fix:** Until its relays have told it the newest version, and while its own is older, it answers `503` in place of `unknown_peer` or an empty poll of all inboxes.
- **Test:** `tests/operations/starting_test.py`: `test_a_gateway_from_a_backup_denies_no_session_...`.
- **Cost:** A mistyped peer gets `503` meanwhile. `/readyz` stays `200`, since the sessions that it knows do work.
