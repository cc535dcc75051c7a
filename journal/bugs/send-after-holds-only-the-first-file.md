# `send --after` held only its first file, and `send --all` counted no receipt behind a void file

- **Found by:** an independent tester (a model).
- **Showed:** `send b f1 f2 f3 --after X` delivered `f2` and `f3` when the pending `X` turned void. `send --all` said "0 of 4" when only the first file was void.
- **Cause:** each later request named the file before it, for order only. `send --all` took a stopped file for a refusal by the peer, and asked about no later one.
- **Fix:** every request names `X` until a lookup shows that it is stored. The same lookup checks that the gateway still has the file before, which keeps the order if a disk is lost. `send --all` notes a stopped file and goes on.
- **Rejected, without building it:** making each file depend on the one before. A repeat that was first sent without `--after` would break that chain, and withdrawing one file would stop the later ones.
- **Tests:** `test_every_file_of_send_after_is_stopped_with_that_batch_and_with_no_other` and `test_send_to_all_counts_the_receipts_behind_a_void_file_and_names_those_that_have_none` in `tests/api/stopping_test.py`.
- **Cost:** one more lookup for each request while `X` is pending. The lookup and the request are not atomic, so a gateway that loses its disk and catches up between the two could accept a file ahead of a lost one. It still depends on `X`.
