# `--collect removed` collected the files of an inbox that was replaced during a look

- **Found by:** a test of the races that a model had listed as untested.
- **Showed:** a new test replaced the inbox at each step of a look, and one step showed it.
- **Cause:** the files had been listed in the old folder, and were then noted as seen in the new one.
- **Fix:** a listing counts only if the folder is the same after it.
- **Test:** `InboxGoes.AtAnyMomentOfALookWhereRemovingCollects`. `AndTheCollectorDiesAsItMakesAnotherThatLooksTheSame` covers the other race that had no test, which did not show.
- **Cost:** none.
