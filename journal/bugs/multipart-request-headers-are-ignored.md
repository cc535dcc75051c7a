# Headers on a multipart request were ignored in silence

**Found by** an independent tester (a model), on the API. A misspelt `Batch-Expiry` on the request itself got `200`. A correlation id or `traceparent` there was left out without a word.

**Cause.** The rule on unknown headers covered only a `PUT` and a part, and only the parts' headers were compared with what was kept.

**Fix.** The request gets `400` for such a header too, and its standard headers are named in `Batch-Properties-Dropped`. They are not refused, since proxies add them.

**Test.** `test_no_header_of_a_multipart_request_is_ignored_in_silence`.
