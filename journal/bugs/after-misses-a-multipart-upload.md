# `After` got `412` while its predecessor was being uploaded

- **Found by:** an independent tester (a model), reading the API.
- **Showed:** a batch waited only 1 s for one in a slow multipart request, where it waits up to `wait` for a `PUT`.
- **Cause:** such a request's ids are read only once its body is whole.
- **Fix:** until then it counts as possibly holding any id, for batches that were waiting when it began or came later. So a stream of requests cannot keep up a wait for a predecessor that is truly missing.
- **Test:** `test_after_waits_for_a_batch_of_an_unfinished_request`.
- **Cost:** a true `412` may wait for an unrelated request of that channel.
