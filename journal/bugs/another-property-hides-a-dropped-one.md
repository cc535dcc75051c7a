# `send --property` exited with 0 though a proxy had dropped the property

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** the proxy added a correlation id.
- **Cause:** the command asked only whether the receipt had any property.
- **Fix:** it compares each name and value.
- **Test:** `SendingFaults.AnotherPropertyDoesNotStandInForOneThatWasDropped`.
- **Cost:** none.

**A wrong guess.** The first fix compared values too. An independent tester (a model) showed that a repeat with a new `traceparent`, which the API allows, then failed. The gateway compares a repeat's values, so the command now looks only for the names.
