# Uploads that waited for one session's tests held up those to other peers

- **Found by:** An independent tester (a model), on the latest fixes.
- **How it showed:** With two relays of one session frozen, a small batch to another peer took 0.6 to 0.8 s, and not 0.04.
- **Cause:** A whole upload kept its turn at the turnstile while it waited.
- **Fix:** It gives the turn back when its body has been read.
- **Test:** `LobbyTest.UploadsThatWaitForOneSessionHoldUpNoneToAnotherPeer`, on whole gateways in one process. A real doubt ends by itself, so the test holds one open. The tester's case on real processes passes.
- **Cost:** The last piece of each waiting upload is outside the turnstile's budget, as it is once submitted.
