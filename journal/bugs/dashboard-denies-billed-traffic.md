# The dashboard said "No billed traffic" of billed traffic

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** files for a dead receiver put 127 MB on the bill, while the cost card said "No billed traffic".
- **Cause:** the card went by delivered payload.
- **Fix:** the card says "Too little to judge" until it has a price. Going by dollars would not do, since the sum leaves out sessions that have no optimum yet.
  The same mistake coloured "No suspects" green with no word from any relay. It is amber now.
- **Not traced:** why so much was sent to a receiver that had been dead for 12 s.
- **Test:** `test_traffic_that_delivers_nothing_is_not_called_unbilled`.
