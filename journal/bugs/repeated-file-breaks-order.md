# A repeated file let a later one overtake an earlier one

- **Found by:** independent testers (models), on the bank's tools of 0.2.0 and of 0.3.0.
- **Showed:** `send 1 2 3` delivered 3 first if 2 had been sent before, and delivered 3 though 1 was refused. The hot folders did the same after a
  lost disk.
- **Cause:** each file went `After` its neighbour, and a repeat is known already, under an old number.
- **Fix:** a new file goes behind the last new or pending one, and `send` puts repeats and new files in separate groups. It says that later files were
  not sent only if each was plainly refused.
- **Test:** `test_a_repeated_file_lets_no_later_one_pass_an_earlier_one` and `test_files_that_got_no_answer_are_not_called_unsent`
  in `tests/api/sending_test.py`, and
  `SendingFaults.NoFileIsPutBehindARepeatThatIsOlderThanTheFileBeforeIt`.
- **Cost:** a list in which repeats and new files alternate goes one file at a time.
