# `receipt verify` printed made-up properties of a receipt of version 1

**Found by** an independent tester (a model), in the Java client. The command had the same fault.

**Cause.** That version has only the receiver's signature. No release gave one a time of acceptance or properties, but the check took them.

**Fix.** Such a receipt is refused.

**Test.** `Receipts.OfVersion1HaveNoDetails`.
