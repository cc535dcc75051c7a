# A Java client and a JMS bridge

A bank's hub speaks JMS. A first bridge of 183 lines moved 30,000 messages, but "import, then collect" doubled 2,500 of them in 28 kills, and once a restarted bridge sent later messages first.

[What the bridge may assume of its broker](bridge-and-broker.md) has since changed how spares wait, and how URLs are taken.

## Choices

| Problem | Chosen | Not chosen |
|---|---|---|
| Where the reader's position lives | One message in a queue, taken and replaced in the transaction that delivers | A file, which cannot commit with the broker. XA, which needs a coordinator with a log of its own |
| Whether there is a position yet | The bridge is the queue's one consumer, puts a marker in it, and reads up to that, twice. The last holder may commit behind the first marker | The first try's wait of 2 s. A paused bridge holds the message for longer, and the next would start from `collected` |
| Order among overlapping senders | The broker's exclusive consumer. Every bridge then offers a run from the queue's head, and repeats are no new batches | A token in a queue. A broker drops a dead connection's consumers one by one, so the token can be free before its messages are. `After`, which needs the last id, and so a second position |
| ActiveMQ gives up on a message after six redeliveries | The bridge lifts that limit on its own connection | Asking users to put it in the URL |
| A batch that a fork dropped comes back from the queue | Each try first looks its ids up, on the gateway's own disk | Only after a restart. A program that forgot to say so would pay twice |
| The form of a message | The body as the bytes, and the rest as the batch's properties | An envelope, which the other bank would have to read |
| The client's timeouts | No byte has moved for 20 s past `wait` | `HttpRequest.timeout`, which ends a long upload and does not watch a download |
| Whose keys check a receipt | The gateway's list, or the caller's | Reading the signed map in Java, with its quorums and handovers |
| An old gateway ignores `Batch-Expires` and `Batch-Properties` | `details=required` in the query, which every earlier release refuses | Checking the receipt, which is too late. Asking first, since the next request may reach another member |
| A message's id is taken | The bridge waits for the batch that has it, and sets the message aside only if the bytes differ | Setting it aside at once, so that a replay paid twice |
| A member is paused | After a still second, a request for `/healthz` that gets 1 s, doubled until some member answers | A shorter limit on stillness, which would end every wait for a receipt |
| Building against ActiveMQ | Two setters by reflection | A dependency. Debian's offline repository cannot resolve its parent, and other brokers' users do not want it |

Without the prefix `peer_`, a peer's property `JMSExpiration` or `AMQ_SCHEDULED_REPEAT` would have ActiveMQ drop or repeat a payment.

## Results

`tests/java/crossing_test.py`, with messages of 0.85 kB, two brokers on KahaDB, and two bridges at each end. All of it shared four cores of a machine whose load average was over 100, so the rates are floors.

| Run | Outcome | Time |
|---|---|---|
| 100,000 messages, 50 kills of bridges, gateways and brokers, 6 pauses | Once, in order, with their properties | 122 s, mostly restarts |
| The same again | **Out of order**, as told below | 136 s |
| The same, after that fix | Once, in order, with their properties | 150 s |
| 100,000 messages with no faults | The same | 38 s, or 2,600 a second |
| 20,000 messages and 24 kills, between groups of three | The same | 57 s |

The sender's round limits the rate. For 980 messages it took 45 ms to gather, 348 to send and check the receipts, and 52 to commit. The reader's took 147 ms for 560, beside its wait.
Rounds do not overlap, since one session has one transaction. That was not pursued: channels run side by side.

| Planted fault | Caught by |
|---|---|
| No exclusive consumer | The crossing, as messages out of order |
| ActiveMQ's limit on redeliveries | The test of eight dead bridges |
| The position commits 200 ms after the messages | At first nothing, since three kills at random times missed it. Two in three now fall as a delivery commits, and three runs of three failed |

## The broker reordered a backlog

The second full run failed: message 26,487 came in place of 25,487. The wrong guess was that an exclusive consumer always gets a queue from its head.
ActiveMQ puts what a dead consumer held at the end of its list of redeliveries. A sender held its prefetch of 1,000, and 1,000 more that its transaction had taken. The next could take only 1,000 of those, and when it died too they went behind the rest.

The prefetch is now over twice a round, since a client extends it once a transaction has taken half of it.
A second wrong guess was that a commit extends it too. With the commit held up in ActiveMQ 5.17.2, the bridge still had just its 2,100.
The real gap was messages that expire in the bridge's buffer. ActiveMQ's client passes over them, but counts them towards that half: 1,040 of them reordered a backlog. So the bridge turns that check off, counts them in its round, and sets them aside itself.

Acknowledging messages one by one, as some options of the URL do, also extends it, and other releases may differ. The manual asks for the broker's policy there.
The bridge cannot simply refuse a reordered backlog: the first message out of place looks like the head.

## What is left

- No other broker, and no TLS, was tried. Jakarta's package names need a rename of the imports.
- A paused bridge stalls its queue until the broker drops it.
