# A node never tried its coordinator's second address

- **Found by:** an independent tester (a model), on networks.
- **Showed:** a name had two IPv4 addresses, and the first dropped packets. The node got no new map.
- **Cause:** libcurl gives an address half of the time that is left to connect, which is 300 s by default. Each call was given up sooner, and the next began with the first address again.
- **Fix:** that time is now the call's patience, and at most 15 s.
- **That was not enough:** `strace` showed libcurl 7.88 closing the first socket in time, and then dialling nothing. On an event loop it asks for no further turn. So a call that is still connecting is given one every 250 ms.
- **Nor was that, if both addresses are the caller's own:** Linux gives a call to an interface's second address the first as its source, so a filter on the first dropped the replies. Such a call now comes from the address that it is for, as with IPv6. Calls to other machines are as before.
- **Test:** `ANamesSecondAddress.TakesAnHttpCallWhenTheFirstIsSilent`.
- **Cost:** while the first address is silent, each new connection takes 7.5 s. Connections are kept.
