# ISO 20022 with an unlisted prefix shrinks far less

**Found by** an independent tester (a model), on the operator's tools. A statement of 1,000 entries shrank 8.1 times with the prefix `ns2`. With `p1`, `NS3`, `ns10`, `tns1` or `camt53` it shrank 2.3 to 3.1 times, and with `camt.053.001.08` 1.6 times.

**Cause.** A prefix that the vocabulary lacks is a value in each tag, so that [sizes reveal nothing of it](../compression.md).

**Still open.** `test_a_statement_with_an_unlisted_prefix_shrinks_nearly_as_far` is expected to fail.
