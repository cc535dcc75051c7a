# The lab reported a broken policy for a route that a liar chose

- **Found by.** The developer (a model), from a tester's lead.
- **How it showed.** With a `rumour` relay, a run failed with "link state went to x1, which its policy forbids". It takes two sessions with different policies, and an honest relay between the liar and the forbidden one.
- **Cause.** The lab's. The liar sends its stories back along the route of any message that it has carried, here an acknowledgement of the session that may use x1. Relays follow a message's route, and
  the lab held that against the session that may not. No symbol, plan or message of that session went to x1, and nothing can stop a bad relay from talking to whom it likes.
- **Fix.** The lab notes whose link state it was, and lists that of a node which has misbehaved as not judged. An honest node's still fails the run, as does every other kind of frame.
- **Test.** `ReportTest.LinkStateAgainstAPolicyFailsTheRunUnlessABadRelayMadeIt`.
- **Cost.** None.
