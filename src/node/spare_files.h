#pragma once

#include <filesystem>
#include <set>

#include "base/bytes.h"
#include "base/result.h"

namespace relaymesh::node {

/// Holds room in a folder, so that its files can be replaced though the disk is full. The room is never given up, since
/// whatever filled the disk would take it: a spare file gets the bytes, and changes places with the old file.
/// Only btrfs, which cannot write over a file, must free the room and take it again. Calls block.
class SpareFiles {
 public:
  explicit SpareFiles(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// As `replace_file`. There is room for twice the largest file so far, and none for files in other folders.
  Status replace(const std::filesystem::path& path, ByteView bytes);

 private:
  std::filesystem::path folder_;
  std::set<std::filesystem::path> files_;
  size_t largest_bytes_ = 0;
};

}  // namespace relaymesh::node
