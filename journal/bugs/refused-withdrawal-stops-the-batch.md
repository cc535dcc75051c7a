# A withdrawal was refused, and stopped the batch all the same

**Found by** two independent testers (models), on outcomes and on groups. A `DELETE` got `503`, which promises that nothing has changed, and the payment was then stopped.

**Causes.** A lone gateway stored the wish, and only then asked whether it had compared chains. A member doubted a lost try only if the owner had read its body, and a `DELETE` has none.

**Fix.** Once the wish is stored, no refusal follows. If the gateway cannot say that the batch is pending, the answer is `504 in_doubt`, with the reason. A member doubts every write that has no body.
The owner's own `404`, `409` and `410` still pass, since they are about the batch.

| Option | Why not |
|---|---|
| Refuse before the write | It forbids a withdrawal after a restart, just while the peer is down |
| `202` | On a restored disk it calls a batch pending after its receipt, which `never_stale` rightly forbids |

**Changed test.** The history checker lets a lone gateway answer a withdrawal with `504`, where it let it answer `503`.

**Tests.** `test_a_refused_withdrawal_changes_nothing` and `test_a_member_that_is_cut_off_refuses_no_withdrawal_that_it_has_passed_on`.
