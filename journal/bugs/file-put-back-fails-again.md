# A file in doubt that was put back went to `failed` again

- **Found by:** reading the fix for [files in doubt](files-pass-one-in-doubt.md).
- **Showed:** after one plain refusal, such as a `503`, if another file in `sending` had its id.
- **Cause:** it gets its old number, which the position still doubted. That started afresh only once no file had an id.
- **Fix:** it waits until the files before it are filed. The position then starts afresh, whatever untried files follow.
- **Test:** `AnswerLost.AFileThatIsPutBackWaitsThroughARefusalThoughALaterOneHasItsId` and `AFileThatIsPutBackWaitsThroughARefusalThoughAnEarlierOneAwaitsItsReceipt`.
- **Cost:** such a file is not spooled behind earlier ones that lack receipts.
