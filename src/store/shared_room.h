#pragma once

#include <cstdint>

// In a group every member's stores are copied to the others' disks, and each member hands out the room on its own.
// These pass between the stores and the member.

namespace relaymesh::store {

/// Left free, so that a filling disk refuses batches before a write fails. Half of it may be needed for a new journal.
inline constexpr uint64_t kReserveBytes = 128 << 20;

/// Of all of one process's stores.
struct RoomUse {
  uint64_t taken = 0;      ///< All that batches have been granted since it started.
  uint64_t unwritten = 0;  ///< Of that, what is still to reach the disk.
  uint64_t asked = 0;      ///< By the smallest batch that waits for a grant.
  /// The largest batch that an inbox with nothing to collect has just had to leave waiting.
  uint64_t oversized = 0;
};

/// The room of one store that a new batch could have.
struct Yield {
  uint64_t retained = 0;   ///< Collected copies, but for those of a forked session.
  uint64_t returning = 0;  ///< As `Store::returning_bytes`.
};

/// What the disks that have one store's copies allow it.
struct Grant {
  uint64_t limit = UINT64_MAX;  ///< On `RoomUse::taken`.
  uint64_t most_retained = UINT64_MAX;
  uint64_t others_yield = 0;  ///< What other members' stores would add to its room.
};

}  // namespace relaymesh::store
