# A peer forgot whom a takeover had left behind

**Found by** reading.

**Seen.** Members that were left behind got receipts again in two cases, and in a third were never told why they got no batches.

| When | Cause | Fix | Test in `Fence` |
|---|---|---|---|
| They run 0.3.3, and the map lists a new key for their bank | A new key might be a lone gateway's, so any process with no era was let in | The peer keeps the members' keys, and looks at the one that signed the handshake | `ASendingMemberThatShowsNoEraIsRefusedWhileItsBankChangesKeys`, `AReceivingMemberThatShowsNoEraIsRefusedThoughTheOthersHaveUsedItsKeySince` |
| The peer has had no batch from them, and restarts or gets a map | An empty book forgot all of its peer, in case that was another firm | It keeps a takeover, unless the map does show another firm | `OutlastsTheRestartOfAReceiverThatHasNoBatchYet` |
| They only receive | The transport tells a sender why it is refused, but not a receiver. So they could not take over in their turn | The sender's first question has the era that it knows | `AReceiverThatIsRefusedLearnsWhy` |

A member that refused another bank's members also took itself for refused, which let its staff take over with no need. It now looks for its own bank's name.

**A restored peer** does not know of a takeover until the survivors speak. Until then it cannot tell one from none, and those members were said to be stopped. `StandsAgainOnceARestoredPeerHasHeardTheSurvivors` shows the rest.

**Cost.** An extension of about 11 bytes in each question to a bank that has had a takeover, which earlier releases skip. A sender on 0.4.0 does not send it.
