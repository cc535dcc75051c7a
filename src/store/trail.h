#pragma once

#include "store/segments.h"

// A commit that has chunks needs only their segment's sync, if a copy of its frame follows them there. These
// *trailers* stand in for the journal's frames until its own files are synced. docs/storage.md gives the layout.

namespace relaymesh::store {

/// A trailer ends within this many bytes of the place that the frame before it names.
inline constexpr uint32_t kTrailReachBytes = 8 * 1024 * 1024;

struct Trailer {
  Buffer frame;
  /// Those that shared its sync. A power loss may have kept it without them.
  std::vector<Extent> chunks;
};

/// It must be placed so that it ends on a page. `key` is one frame's own, and secret, so no batch can hold a false one.
Buffer encode(const Trailer& trailer, uint64_t key);

/// Blocks. Nothing if no sound one with this key follows the place.
DiskResult<std::optional<Trailer>> find_trailer(Disk& disk, const Place& after, uint64_t key);
/// Blocks. Whether all its chunks are whole.
DiskResult<bool> has_chunks(Disk& disk, const Trailer& trailer);
/// Blocks. They may be in the kernel's memory only, after a kill or a failed sync, so it writes them again.
DiskStatus make_durable(Disk& disk, std::span<const Extent> chunks_of_trailer);

}  // namespace relaymesh::store
