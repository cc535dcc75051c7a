# An importer's leftover in the inbox stopped collection

- **Found by:** An independent tester (a model), on the hot folders.
- **How it showed:** `SEQ-p1.xml`, unpacked from `SEQ-p1.xml.gz`, kept that batch unread though its own file was in `done`.
- **Cause:** Any file of that number in view stood for the batch, since importers rename what they work on.
- **Fix:** The batch's own file in `done` counts, unless one of that very name is still in view.
- **Test:** `CollectorFaults.AnImportersLeftoverOfTheSameNumberHoldsUpNoCollection` and the one after it.
- **Cost:** A look lists `done` whenever a file is unread, where it did only if one was gone.
- **Still open:** Another tester (a model) deleted the batch's file and left `SEQ-NAME.log` in view. It is not named as vanished, and `--collect removed` waits, until the log goes. Status names the log.
  `InboxGoes.AnImportersLeftoverHidesNoVanishedFile` is expected to fail.
- **What was tried:** Each look asked the gateway for the batches in view, and took one for gone if no file of its number had its bytes. The log then hid nothing.
  But an importer that unpacks a file in place leaves the same folder: the batch's file gone, and other bytes under its number. That batch was called vanished, and `--collect removed` collected it before it was imported. `InboxGoes.AFileThatIsUnpackedInPlaceIsNeitherCollectedNorVanished` shows both, so the change was taken out.
  Nothing in the folder tells the two apart, so the batch is held. Only naming it as vanished was not built: that invites a `files fetch` of a payment that is being imported.
