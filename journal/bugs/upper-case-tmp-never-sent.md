# `X.TMP` and `day.ready` were never sent, with no word

- **Found by:** an independent tester (a model), on the bank's tools.
- **Showed:** they stayed in the outbox, and the log never named them.
- **Cause:** temporary names match in any case, and were passed over in silence. The manual listed them in lower case.
- **Fix:** the matching stays, since Windows programs write `.TMP`, and sending half a file is worse than waiting. The manual says so, and a file that
  keeps such a name for a minute gets a notice. Hidden files get none, or `.keep` would raise an alarm for ever.
- **Test:** `DropFolderTest.AFileThatKeepsATemporaryNameSaysWhyItWaits`.
