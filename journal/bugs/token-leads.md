# Two faults with keys on a token

- **Found by:** An independent tester (a model), on certificates and tokens.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An operator's key with `CKA_ALWAYS_AUTHENTICATE` could not sign | It wants the PIN for each signature | The login keeps the PIN until it ends | `test_a_key_that_wants_its_pin_for_each_use_signs_a_map` |
| A token that hung during `group create` froze the gateway | etcd's key was unwrapped again, on the loop | It is unwrapped once, off the loop, before anything changes | `test_the_token_is_not_needed_once_the_gateway_has_begun_to_change` |

The frozen loop was only read in the code. On the old code that test hangs one login earlier, off the loop, since the key was unwrapped for each of etcd's URLs.
