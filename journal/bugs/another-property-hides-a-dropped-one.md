# `send --property` exited with 0 though a proxy had dropped the property

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** the proxy added a correlation id.
- **Cause:** the command asked only whether the receipt had any property.
- **Fix:** it compares each name and value.
- **Test:** `SendingFaults.AnotherPropertyDoesNotStandInForOneThatWasDropped`.
- **Cost:** none.
