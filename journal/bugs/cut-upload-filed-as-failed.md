# An upload that was cut short was filed as refused for good

- **Found by:** reading the code, while fixing the hot folders.
- **Showed:** the file went to `failed`, and later ones passed it.
- **Cause:** `400` is also the answer to a body that was cut or spoiled on its way.
- **Fix:** a file fails on its second `400`.
- **Test:** `SendingFaults.AnUploadThatWasCutShortIsNotRefusedForGood`.
