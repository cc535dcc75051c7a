# `MapBehind` never fired at a bank that watched only its own gateway

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** The gateway had view 1 and the keys of version 3, and no alert was pending.
- **Cause:** The rule compared only the versions of the roles that were scraped.
- **Fix:** It also compares each node's version with that of its keys.
- **Test:** The last case of `tests/operations/alert_cases.yml`.
- **Cost:** None.
