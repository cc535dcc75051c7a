# A displaced gateway confirmed a collection

**Found by** an independent tester (a model), on client histories under faults. The request's head came before the gateway was displaced, and its body after.

**Cause.** Only the head was checked. `Inbox::collect` now refuses too.

**Test.** `OldDisk.ADisplacedGatewayTakesNoCollection`.
