# The probes of `may-stop` filled narrow links

- **Found by:** an independent tester (a model), on the operator's tools.
- **Showed:** on sound links of 24 kbit/s there was never a yes. The gateways took the links for failed, and a payment waited up to 13 s.
- **Cause:** each route got eight probes at once, whatever its capacity.
- **Fix:** a route gets only as many as its narrowest link carries in about a second, by the map, and at least one.
- **Cost:** on such links a relay that drops only a part is missed more often.
- **Test:** `NarrowRoutes.AreNotFilledByTheirProbes`.
