# Batches waited out a back-off after the cut was repaired

- **Found by.** The developer (a model), by holding `RandomMap` to the documented times. It had allowed 35 s.
- **How it showed.** On 5 of 4,000 random maps with a long outage, batches were still undelivered 3 s after the repair. A gateway that
  had started behind a broken cut could wait 30 s.
- **Cause.** With no handshake, hellos back off to 30 s apart, and only a link of the gateway's own hurried them. And the wait before a
  resend, which doubles while nothing arrives, was kept when the failures ended.
- **Fix.** A link that passes a test hurries the calls to peers that seem down. That wait starts afresh with the session's pace.
- **Test.** `Feasibility.AGatewayThatStartedBehindABrokenCutSendsSoonAfterTheRepair` and `RareMap.ResendsDoNotStayBackedOffAfterTheRepair`.
- **Cost.** More hellos to a peer that is down, while links elsewhere flap.
