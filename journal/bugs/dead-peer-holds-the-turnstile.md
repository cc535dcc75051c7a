# Requests for a dead peer delayed other peers' uploads

- **Found by:** an independent tester (a model), on the API.
- **Showed:** With eight clients repeating multipart requests for a peer that was down and full, each other upload took 1.8 s.
- **Cause:** A batch with no room waits 2 s for news of a collection, and its request keeps 4 MiB of the shared memory meanwhile. Each waited afresh for the same unanswered question.
- **Fix:** Once one has waited in vain, the others are refused at once until the peer answers.
- **Test:** `Waiting.OnlyOneUploadWaitsInVainForNewsOfRoom`.
- **Left:** The first 2 s of a silence can still delay others, once.
