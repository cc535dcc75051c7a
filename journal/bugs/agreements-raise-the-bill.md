# Agreements raised the bill of a stoppable channel

**Found by** an independent tester (a model), on collectors and starts. It was in no release.

**Showed.** 200 payments of 2 kB, one at a time, took 4,186 datagrams and 1.53 MB on the links. An ordinary channel took 2,299 and 1.38 MB.

**Cause.** Each receipt was followed by an [agreement](../start-catches-up.md#outcomes), which is a question with an answer.

**Fix.** An agreement goes at once only while the receiver may be withholding, which is up to the last batch that another of its runs was offered. Others serve only its next start, so they go every 10 s, after a first three.
The same payments then took 2,233 datagrams and 1.387 MB, against 2,249 and 1.382 MB in an ordinary channel. Each figure is of one run on loopback.

**Cost.** If the receiver starts while the sender is away, the uncollected batches of the last 10 s wait too. A channel with under one payment in 10 s still pays about 760 bytes for each.

**Not built.** The stream could carry an agreement with the next batch. That needs a new kind of record, which earlier receivers refuse, and the last batch would still need a question.

**Tests.** `Stopping.PaymentsDoNotEachCostAQuestionAndTheLastIsStillAgreed`. `AReceiverThatWithholdsARefillHasEachAgreementAtOnce` guards the exception.
