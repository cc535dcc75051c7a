# A standby session missed forgers on its spare routes

- **Found by:** an independent tester (a model), on routes. Two of three relays forged all symbols, and the session said `protected` and went on sending.
- **Cause:** Acknowledgements and bare traces renewed its lease. Those pass a forger, and no symbol took those routes.
- **Fix:** While it stands by, only rounds renew its lease, and they carry probes.
- **Cost:** On three routes of one relay, in single runs, the bill went from 1.17 to 1.18 times the optimum at 49 kB/s, and from 1.91 to 1.98 at 8 kB/s.
- **Test:** `test_a_standby_session_is_refused_once_its_spare_routes_forge`.
