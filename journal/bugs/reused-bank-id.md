# A new firm under a departed bank's id read its old batches

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** a book knew its peer by the id alone.
- **Fix:** a book remembers its peer's keys. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `MapChange.AnotherFirmUnderTheReceiversIdIsSentNothing` and `MapChange.AnotherFirmUnderTheSendersIdIsToldNothing`.
