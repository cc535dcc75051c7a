# `UndecodableGenerations` did not name a hub's lesser peer

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** Past `api.peers_in_metrics`, the only series that the alert read was `(others)`.
- **Cause:** The counter was summed, unlike the others that alerts read.
- **Fix:** A lesser peer has its own series once that is not zero. `increase` misses a series' first value, so the alert also fires for one that is new.
- **Test:** `test_lesser_peers_are_summed_until_they_need_attention`, and a case in `alert_cases.yml`.
