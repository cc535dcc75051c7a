# An identical file under a used name was logged as sent

- **Found by:** an independent tester (a model), on 0.2.0.
- **Showed:** it was not delivered again, and nothing said so.
- **Cause:** a repeat and a new file got the same answer.
- **Fix:** ids are looked up first, and a duplicate goes to `failed`. It came with the rest of 0.3.0.
- **Test:** `DispatcherTest.AUsedNameWithNewBytesIsANewBatchAndWithOldOnesADuplicate`.
