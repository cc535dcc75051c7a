# An importer's leftover in the inbox stopped collection

- **Found by:** An independent tester (a model), on the hot folders.
- **How it showed:** `SEQ-p1.xml`, unpacked from `SEQ-p1.xml.gz`, kept that batch unread though its own file was in `done`.
- **Cause:** Any file of that number in view stood for the batch, since importers rename what they work on.
- **Fix:** The batch's own file in `done` counts, unless one of that very name is still in view.
- **Test:** `CollectorFaults.AnImportersLeftoverOfTheSameNumberHoldsUpNoCollection` and the one after it.
- **Cost:** A look lists `done` whenever a file is unread, where it did only if one was gone.
