# Arguments were not taken as typed

**Found by** independent testers (models), on the bank's tools and on backup and restore.

**How it showed.** `send b '[x]'` sent the file `x` and exited with 0. `[]`, and a last file named `++`, were skipped.
`fork resolve --resend '[7]'` dropped that batch and resent `7`. An empty value switched a check off, so that
`receipt verify --batch ''` printed "Valid". Reading the parser showed one more: `--id=` took the next word as its value.

**Cause.** CLI11 2.1 reads `[a,b]` as a list for any option with many values, and `++` as the end of a subcommand. Each
command took an empty string for "not given".

**Fix.** In `cli/run.cc`, for every command at once. Such a word gets a trailing NUL, which no real argument has, and a
transform on every option takes it off again and refuses an empty value. Turning off `allow_extra_args` was the first
idea, but `--resend a b` needs it, and it does nothing for `++`.

**Test.** `tests/api/arguments_test.py`, which finds the options in each command's help.

**Cost.** A script that passed an empty value to mean "none" must leave the option out. The list of unexpected arguments
in a usage error ends at the first such word.
