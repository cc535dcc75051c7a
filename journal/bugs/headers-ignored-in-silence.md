# Headers and deadlines were ignored in silence

**Found by** independent testers (models), on properties and on expiry.

| It showed as | Cause | Fix |
|---|---|---|
| A late payment was stored, with `Batch-Expiry` for `Batch-Expires` | Only known headers were judged | A batch's unknown header that begins with `Batch` gets `400` |
| The same with `send --expires 20270109` | Any number was seconds | Eight digits that are a day are refused |
| A second `tracestate` line was left out | Only the first line of a header was read | The lines are joined, as RFC 9110 has it |
| A repeat with another `Correlation-Id` got the first receipt, and no word | Only names were compared | It is named in `Batch-Properties-Dropped` |

A `409` for the last was rejected: a proxy that gives each try an id of its own would turn every safe repeat into a conflict.

**Tests.** `tests/cases/headers_test.py`.
