# Going back to 0.2.0 stranded files in `sending/`

- **Found by:** an independent tester (a model), on the operator's tools.
- **Showed:** an upgrade failed before any batch was sent, and the bank restored its copy. The files that 0.3.0 had taken meanwhile were never sent,
  later ones passed them, and a second upgrade sent them unasked.
- **Cause:** 0.3.0 names a file that has no id yet `NUMBER_NAME`, which 0.2.0 passes over. The manual promised a way back, and gave no steps.
- **Fix:** the manual has the steps, and one renames those files. `NUMBER-NAME` cannot serve for both, since such a file of 0.2.0 may have been sent.
- **Test:** `check_the_way_back` in `tests/install/upgrading_test.py` runs that step.
- **Cost:** none.
