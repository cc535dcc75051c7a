# After a long outage, `422` outlasted the repair by up to 4 s

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** A bank that only dials out was refused for over 2 s after a relay came back from an outage of over two
  minutes.
- **Cause.** After 200 failures a node dialled only every 5 s, trusting the neighbour to dial when it returned. It cannot dial
  such a bank.
- **Fix.** The long back-off is gone.
- **Test.** `tests/links/dialler_test.cc`.
- **Cost.** A neighbour that is gone for good gets up to five small datagrams a second.
