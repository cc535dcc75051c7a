# Two forks that needed no decision did not end

Both were found by an independent tester (a model), on client histories. A sender judged a fork once, and afterwards only asked whether it could stream as it stood.

| Showed | Fix | Test in `RottenSpool` |
|---|---|---|
| A fork said `ends_if_sent_again`, but the receiver had gone on with other batches. Sending again did not end it. `fork resolve --drop-all` then printed "dropped", and delivered the batch | Once no batch in doubt lacks its bytes, the chains are reconciled again | `SendingItAgainEndsTheForkThoughThePeerHasGoneOn` |
| A fork said `ends_by_itself`, though the sender also lacked a batch's bytes. It went on saying so after the receiver had collected, and hid that batch | It says so only if nothing else stands in the way, and is surveyed again after the collection | `AForkThatNeedsLostBytesTooDoesNotSayThatItEndsByItself` |

The second costs one more survey.
