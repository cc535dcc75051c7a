#pragma once

#include "store/segments.h"

// 0.4.0 put a copy of a commit's frame behind its chunks, and synced the journal's own files later. These *trailers*
// are no longer written, but its stores need them after a power loss. docs/contributors/storage.md gives the layout.

namespace relaymesh::store {

/// A trailer ends within this many bytes of the place that the frame before it names.
inline constexpr uint32_t kTrailReachBytes = 8 * 1024 * 1024;

struct Trailer {
  Buffer frame;
  /// Those that shared its sync. A power loss may have kept it without them.
  std::vector<Extent> chunks;
};

/// Blocks. Nothing if no whole one with this key follows the place. It fails at one that is damaged and not the last.
/// A search that meets a bad sector finds nothing, and says so in `unread`.
DiskResult<std::optional<Trailer>> find_trailer(Disk& disk, const Place& after, uint64_t key,
                                                std::optional<Error>& unread);
/// Blocks. Whether all its chunks are whole.
DiskResult<bool> has_chunks(Disk& disk, const Trailer& trailer);
/// Blocks. They may be in the kernel's memory only, after a kill or a failed sync, so it writes them again.
DiskStatus make_durable(Disk& disk, std::span<const Extent> chunks_of_trailer);

}  // namespace relaymesh::store
