# A token's line with no token made its limit the secret

**Found by** an independent tester (a model), on access. `$(cat payments.token)` with no such file left `payments send peers=bank-b,bank-c`. That text was then a token with no limit.

**Cause.** Any third word of 16 characters was a secret. Only a misspelt certificate was guarded against.

**Fix.** The same guard covers whatever else can follow the scopes: a limit, however it is spelt, and a comment.

**Cost.** A real token that begins with `#`, or with `peer` or `chan` and has `:` or `=`, stops the start with its line's number.

**Test.** `Tokens.WhatFollowsAMissingTokenDoesNotBecomeTheSecret`.
