# What the JMS bridge may assume of its broker

A tester (a model) found 16 bugs in the bridge and the client, and six lost or doubled a payment. Most came from trusting what a URL, a queue's name or the broker happened to do. Each assumption was then checked against the source of ActiveMQ 5.17.2.

| Assumed | In fact | Where |
|---|---|---|
| A commit covers every send before it | A send to a full queue is put aside if the producer has a window, and dropped if the commit comes first | `Queue.send` |
| A send ends | With no window it blocks the connection, and so the commit that would free the memory | `BaseDestination.waitForSpace` |
| The next exclusive consumer gets the head | Not while the broker stops. Nor if the last one died between its acknowledgement and its commit, since consumers are removed before transactions are undone | `Queue.removeSubscription`, `TransportConnection.processRemoveConnection` |
| No consumer holds more than its prefetch | It does after a failover, and with any option that acknowledges singly | `ActiveMQMessageConsumer`, `PrefetchSubscription.acknowledge` |
| `JMSRedelivered` lasts | It is in memory, unless the queue's policy stores it | `Queue.removeSubscription` |
| A queue's name is a name | It may have options, or be a list or a wildcard | `ActiveMQDestination.setPhysicalName` |

## A spare must not consume

| Option | Verdict |
|---|---|
| A connected spare, and a round trip before each round | A stopping broker answers nothing, so this mends the orderly restart. But after a death between acknowledgement and commit, the spare passes over those messages and fills its prefetch with later ones. If it dies too, the list of redeliveries is longer than a prefetch, and the next death turns it round. This is from reading, and was not run |
| A prefetch with no limit | That list is then always emptied, but the bridge must hold as much as the broker can |
| Asking a browser for the head | It shows that the order is wrong, and cannot mend it |
| A token in a queue | It is free before the dead bridge's transaction is undone |
| **A client id as the lock** | ActiveMQ frees it last of all. It also keeps a bridge from overlapping with its own half-closed connection |

The lock fails if the connector allows link stealing, so the bridge tries that at each connection. A spare keeps a consumer with a prefetch of 0, which is given nothing. That checks its rights at its start, and leaves it visible to whoever counts the queue's consumers.

A paused bridge keeps the lock until the broker drops it. No client can take a queue from another sooner without this same overlap, and the broker's limit can be set in the URL.

## One collector for each position

| Option | Verdict |
|---|---|
| A name for each bridge, and the lease's number in the position | A spare that takes the lease and dies leaves a gap that looks like a stranger |
| The position queue's name | Two brokers with that queue would be one collector. And the name would change at the upgrade, so a bridge would doubt its own claims |
| **The first bridge's name, saved with the position, and stamps** | A position of 0.7.0 goes on under the name that it had. A copy or a backup of the broker shows by its stamp |

## A decision covers what was named

Giving `--again` the ids would need no state, but would break every bank's procedure, and a range on a supervisor's command line would still outlive its decision. So the question is saved in the broker, and only by a run without the option. The option lapses once it is used, and if its bridge has had to stand by. It answers only a question that was put under its own name.

## Sends, and their cost

Asynchronous sends with no window lose nothing, and are faster. But one that has no room blocks the broker's reader of that connection, which then cannot see a commit, a rollback or a close. Sends with callbacks can overtake one that is put aside. So each send waits for its answer, for 2 s at most unless it is its transaction's first.

`RELAYMESH_CROSSING="30000 0" tests/java/crossing_test.py CrossingTest`, with messages of 0.85 kB, two brokers, four bridges and the mesh on three cores of a busy machine, in turns:

| Bridge | Messages a second, in three runs |
|---|---|
| 0.7.0 | 2,816, 3,257 and 2,900 |
| Now | 1,522, 1,230 and 1,717 |

So the rate is about halved. The synchronous sends and the stamp's commit were not timed apart. An `in` bridge can deliver at most one message for each round trip to its broker.

## The long crossing

`RELAYMESH_CROSSING="100000 48" RELAYMESH_MEMBERS=3 tests/java/crossing_test.py StrainedCrossingTest` has groups of three, a spare at each end, queues of 8 and 2 MB, and `failover:` URLs with unsafe options. Its 48 faults are kills of bridges, members and brokers, orderly restarts and resets, beside six pauses. All 100,000 messages crossed once and in order, in 234 s on gateways of 0.7.0, and in 299 s on the new ones beside other tests.

The short form also passed with `allConsumersExclusiveByDefault`, `strictOrderDispatch`, `optimizedDispatch` and no advisories, and with `lazyDispatch`, `prioritizedMessages`, `persistJMSRedelivered`, no cache and no flow control. So did a backlog for a full queue that is kept in memory, and a change from the bridges of 0.7.0 to these and back, with kills.

## What is left

- A producer that gives two messages one id and the same bytes, as AMQP lets it, has sent one batch. Other bytes are set aside. Using the broker's own number instead would double the messages that 0.7.0 had in flight.
- A composite or virtual queue of the broker's own, under flow control, was not tried. Nor were TLS, a broker with access rules, or any other broker.
