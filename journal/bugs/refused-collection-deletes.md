# A refused `collected` still collected, and unread batches were deleted

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** a full inbox took the collection before it checked whether it could answer.
- **Fix:** every check comes before any change. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `Room.ARefusedCollectionChangesNothing`, and the planted bug `refused_collection_counts`.
