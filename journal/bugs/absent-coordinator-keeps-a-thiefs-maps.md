# A coordinator that was down while a thief's maps were undone keeps them as those versions (open)

- **Found by:** an independent tester (a model), on the operator's tools.
- **How it showed:** A thief published versions 2 and 3. The second coordinator was down while a new key signed the true 2, 3 and 4. It then served the thief's as `/v1/maps/2` and 3, and its bill had more unverified bytes than its peer's.
- **Cause:** It fetches no version for which it has a file.
- **Fix:** None was tried. It would have to verify up to 1,000 kept maps after each change of the operator's keys. Deleting those files from its `data_dir` makes it fetch them.
- **Test:** `CoordinatorTest.OneThatWasDownFetchesTheTrueMapsInPlaceOfAThiefs`, expected to fail.
