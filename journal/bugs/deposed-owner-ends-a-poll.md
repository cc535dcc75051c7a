# A deposed owner ended a long poll with "nothing newer"

**Found by** an independent tester (a model), on groups. The owner was paused during `?wait=6`. The batch got its receipt from the next owner a second into the wait, and the old one then answered `204`.

**Cause.** An owner is confirmed as a request begins, and nobody was asked when the wait ended.

**Fix.** A `GET` that has waited to its end is made once more, with no wait, and so is confirmed again. That covers a wait for a receipt too. The poll of all inboxes ends with such a round.
Confirming every answer would have added a round trip to each delivery.

**Cost.** One more request inside the group for each wait that runs out.

**Test.** `test_a_deposed_owner_ends_no_poll_with_nothing_newer`.

**Missed at first.** An independent tester (a model) showed the same with `HEAD`, which the first fix left out. The test now polls with both.
