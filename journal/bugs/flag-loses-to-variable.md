# A flag lost to its variable

**Found by** a review of 0.2.0 (by a model).

**How it showed.** `map publish --coordinator STAGING` published to the coordinator in the variable.

**Cause.** CLI11 reads the variables of subcommands that were not chosen, and two shared one object.

**Fix.** Already in 0.3.0. A subcommand gets its variables once it is chosen.

**Test.** `tests/api/program_test.py`: `test_a_flag_wins_over_a_variable_...`.
