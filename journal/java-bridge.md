# A Java client and a JMS bridge

A bank's hub speaks JMS. A first bridge of 183 lines moved 30,000 messages, but "import, then collect" doubled 2,500 of them in 28 kills, and once a restarted bridge sent later messages first.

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
| Building against ActiveMQ | Two setters by reflection | A dependency. Debian's offline repository cannot resolve its parent, and other brokers' users do not want it |

Without the prefix `peer_`, a peer's property `JMSExpiration` or `AMQ_SCHEDULED_REPEAT` would have ActiveMQ drop or repeat a payment.
