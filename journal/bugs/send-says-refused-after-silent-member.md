# `send` said "was refused" of a file that a paused member then delivered

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** one member was paused with an upload in its socket, and the next answered `429`. `send` called the file refused. The first member ran again, and the peer got it.
- **Cause:** the client put the next member's answer in the place of a silence or a `504`, and its caller never heard of that try. `send` also forgot its doubt
  about a file once an earlier one of its group was accepted.
- **Fix:** an answer says whether it follows a try that was uploaded in full and got no sure answer. `send` then says "may have been accepted" for the rest of its run,
  and the hot folders look the file up as after any lost answer. A member that refuses the connection raises no doubt, unless the file is empty.
- **Test:** `test_a_file_that_one_member_refused_after_a_silent_one_had_it_is_not_called_refused` in `tests/api/sending_test.py`, and the one after it.
- **Cost:** none.
