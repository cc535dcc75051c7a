# Commands exited with 0 when their output was lost

**Found by** a review of 0.2.0 (by a model).

**How it showed.** `send --json > receipt.json` on a full disk succeeded, with no receipt saved.

**Cause.** Nothing checked the output's last flush.

**Fix.** Already in 0.3.0. Every command ends with `flush_output`.

**Test.** `tests/api/program_test.py`: `test_a_command_fails_if_its_output_is_lost`.
