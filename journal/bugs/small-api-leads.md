# Three requests that were judged wrongly

Independent testers (models) saw these, on the API, the store and client histories. The tests are in `tests/api/many_test.py`.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| A part with `Content-Transfer-Encoding: 8bit`, or a tab in a header, got `400` | Only `binary` counted as no encoding, and a tab counted as a control character | `7bit`, `8bit` and tabs pass | `test_a_part_may_have_tabs_and_call_its_bytes_8bit` |
| A wrong `Previous-Chain` on batch 1 got `200` | The check began at batch 2 | It is compared with the chain's start. Zeros still pass, since a reader may begin with them | `test_the_first_batch_checks_the_previous_chain_too` |
| A `PUT` that got `422`, or `409` for its `Peer-Keys`, had pushed out collected copies | It took its room before those checks | It takes none. The cost is that these two now come before `413` | `test_no_collected_copy_gives_way_to_a_batch_that_cannot_be_sent` |

A folded header still gets `400`, since parsers read it in two ways. An upload that fails later, as on its digest, did need its room.

## Still open

Another tester (a model), on the manual, saw a refused request for many batches push out 2.5 MB of collected copies. Its parts are stored before those checks.
No fix was tried: checking sooner changes which refusal each part gets. `test_no_collected_copy_gives_way_to_a_refused_request_for_many_batches` is expected to fail.
