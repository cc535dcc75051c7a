#pragma once

#include "store/fence.h"

// How a directory that may have a redo log is opened. These calls block.

namespace relaymesh::store {

struct LogOptions {
  /// Zero to suit the disk.
  uint64_t half_bytes = 0;
  /// Simulations have no threads, and no chance but their own.
  std::optional<uint64_t> simulated_salt;
};

/// Replays the log that a crash has left, and starts another. A disk with little room comes back with none, and one
/// that cannot take the replay comes back read-only.
Result<DiskPtr> open_with_log(DiskPtr disk, const Fence& fence, const LogOptions& options = {});

struct Replayed {
  DiskPtr disk;
  /// Why the log could not be read. The disk may then lack its last commits.
  std::optional<Error> damage;
};
/// The disk as it would be after a replay. It changes nothing, and is only to be read.
Result<Replayed> read_with_log(DiskPtr disk, const Fence& fence);

}  // namespace relaymesh::store
