# Hot folders with no copy of a peer's keys send a waiting file to a newcomer

- **Found by:** An independent tester (a model), on the hot folders' latest fixes. 0.3.2 does it too.
- **How it showed:** As with [a `keys` that was tidied away](tidied-keys-let-a-file-go.md), but the folders never had one, or the attribute of `sending/PEER` is missing as well.
- **Cause:** Nothing on the sender's disks names the old firm, so the folders take the first keys that the gateway lists.
- **Tried:** The attribute, which mends the case of a deleted file.
- **Why it stays:** What is left is a waiting file, no keys and a gateway on an empty disk. New or upgraded folders with a waiting file for an unchanged peer look the same, and that file must go.
- **Test:** `MapFromScratch.AFileDoesNotGoToANewcomerThoughItsFolderWasCopiedWithoutTheKeys`, which is expected to fail.
- **Closed since:** With no record of the firm, files wait for `relaymesh files release`. The extended attribute is gone.
