# A new map during a resolver's outage kept a link down

- **Found by:** an independent tester (a model), on the transport.
- **Showed:** names stopped resolving, relays were cut off, and an unchanged map came. After the repair the session stayed `infeasible`.
- **Cause:** each new map made a link that was down forget its neighbour's addresses.
- **Fix:** it keeps them if the name is the same, and still looks it up again.
- **Test:** `ANamesSecondAddress.IsKeptThroughANewMapWhileTheResolverIsDown`.
- **Cost:** if the name has moved, one attempt goes to the old address.
