# One session's policy kept a restarted uplink closed for the others

- **Found by.** An independent tester (a model), on sessions and relays.
- **How it showed.** After one restart of a bank's own relay, a session with no policy stayed on a dear route for good, at 2.00 times its optimum.
- **Cause.** The test of a lost uplink belonged to the gateway's first session. If its policy barred that relay, no test ever left.
- **Fix.** A link is tested under any session that may cross it, also if a later map changes which. Nothing is held against one that none may cross, since nothing could clear it.
- **Test.** `BarredUplink.*`. The tester's case now gives 1.00.
- **Cost.** None.
- **The same mistake** also [kept a session at `422`](other-policy-keeps-422.md).
