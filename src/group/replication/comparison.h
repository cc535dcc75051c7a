#pragma once

#include "crypto/hash.h"
#include "group/replication/log.h"
#include "store/disk.h"

// How an old copy finds out which parts of the owner's files it lacks.

namespace relaymesh::group {

/// A file is compared, and shipped, in parts of this size.
inline constexpr size_t kPartBytes = 256 * 1024;
inline constexpr size_t kPartsPerComparison = 16;
/// That may await their answers, in one feed.
inline constexpr size_t kMostComparisons = 16;

/// Stands for a write of some parts of a file.
struct Comparison {
  std::string name;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  bool ends_file = false;
  std::vector<crypto::Digest> digests;  ///< A peer chooses the bytes, so a checksum would not do.
};

struct Difference {
  uint64_t serial = 0;  ///< Of the shipment that asked.
  uint64_t parts = 0;   ///< A bit for each that is lacking, from the lowest.
  bool lacks_whole_file = false;
};

Comparison comparison_of(const Operation& write, bool ends_file);

/// Blocks. Leaves the file as a new copy's would be if it had been sent just the parts that agree: the others become
/// holes, and a file that is too long is emptied. At its end the file is synced.
store::DiskResult<Difference> clear_what_differs(store::Disk& disk, const Comparison& comparison);

}  // namespace relaymesh::group
