# Silent uploads held up a new owner's others

- **Found by:** An independent tester (a model), on the API.
- **How it showed:** Four multipart requests fell silent, and their shard moved. The new owner answered no upload of over 16 KiB for a minute.
- **Cause:** The first owner's read, which has no time limit, was still out. The second owner's read holds a turn, and so has a limit, but `Replay` made it wait for the first.
- **Fix:** `Replay` keeps that limit with its own timer.
- **Also:** A tunnel gives at most one message for each read, and `read_whole_body` took that for the whole. So a JSON body just under 16 MiB got `400` through another member. It now reads to the end.
- **Test:** `tests/gateway/uploads_test.cc`, for both.
- **Cost:** None.
