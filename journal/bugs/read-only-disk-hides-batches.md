# A disk that turned read-only served none of its sound batches

- **Found by:** an independent tester (a model), on the store.
- **Showed:** after ext4 turned read-only on a failed write, every read of a stored batch gave `507`, and `store check` failed on
  any read-only volume.
- **Cause:** every file was opened for writing, even to be read.
- **Fix:** `Disk::open_to_read`, for every reader. A restart would have hidden the batches again, since a start rewrites the
  journal: on a read-only disk the store now opens as one that has failed.
- **Test:** `Damage.ADiskThatTurnsReadOnlyStillServesItsBatchesAndReceipts`.
- **Cost:** none.
