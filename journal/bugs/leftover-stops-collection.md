# An importer's leftover in the inbox stopped collection

- **Found by:** An independent tester (a model), on the hot folders.
- **How it showed:** `SEQ-p1.xml`, unpacked from `SEQ-p1.xml.gz`, kept that batch unread though its own file was in `done`.
- **Cause:** Any file of that number in view stood for the batch, since importers rename what they work on.
- **Fix:** The batch's own file in `done` counts, unless one of that very name is still in view.
- **Test:** `CollectorFaults.AnImportersLeftoverOfTheSameNumberHoldsUpNoCollection` and the one after it.
- **Cost:** A look lists `done` whenever a file is unread, where it did only if one was gone.
- **Still open:** Another tester (a model) deleted the batch's file and left `SEQ-NAME.log` in view. It is not named as vanished, and `--collect removed` waits, until the log goes. Status names the log.
  No fix was tried. The cursor has no names, and `files` must work with no gateway. And a file that an importer renames or unpacks in place would be collected before it is imported. `InboxGoes.AnImportersLeftoverHidesNoVanishedFile` is expected to fail.
