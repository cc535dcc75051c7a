# A message that cannot cross stops an `out` bridge if the broker's store is full

**Found by** an independent tester (a model), on the JMS bridge. The queue's own backlog had filled ActiveMQ's store, and its second message had too many properties. Nothing crossed, and the bridge said nothing of why.

**Cause.** Setting a message aside is a send, which waits for room in the store. Only this bridge's commits could make that room.

**What is done.** After 3 s the bridge logs what it waits for, and what the staff can do. It goes on by itself once there is room, and nothing is lost.

**What stands in the way,** by reading. A commit takes all that its session has received, so the message cannot stay in the queue while later ones leave. Committing the earlier ones first frees nothing until a whole file of the store is empty. A send that is not persistent, or a commit before the send, could lose the message. A fix must acknowledge messages one by one, and set them aside on another connection.

**Test,** expected to fail. `test_a_message_that_cannot_cross_holds_up_no_other_though_the_store_is_full`.
