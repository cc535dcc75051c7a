#pragma once

#include <map>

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
struct DigestComparison {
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

DigestComparison comparison_of(const Operation& write, bool ends_file);

/// The parts of a copy that differ from the owner's. They may be the only sound bytes, so they stay until the owner has
/// found its own sound once more. Every call blocks.
class StaleParts {
 public:
  /// A file that is too long is emptied at once. At its end the file is synced.
  store::DiskResult<Difference> compare(store::Disk& disk, const DigestComparison& comparison);
  /// Makes them holes, as in a new copy that was sent just the parts that agree.
  store::DiskStatus clear_all(store::Disk& disk);
  /// Before the operation is made, since it may take a file's name.
  store::DiskStatus make_way_for(store::Disk& disk, const Operation& operation);

 private:
  store::DiskStatus clear_in(store::Disk& disk, const std::string& name);

  /// The size of each, by its file and offset.
  std::map<std::string, std::map<uint64_t, size_t>> parts_;
};

}  // namespace relaymesh::group
