#pragma once

#include <filesystem>
#include <utility>

#include "base/descriptor.h"

namespace relaymesh::bank {

/// Keeps other processes from locking a folder, whatever is deleted from it. These calls block.
class FolderLock {
 public:
  /// Makes the folder if need be.
  static Result<FolderLock> take(std::filesystem::path folder);

  /// Says whether the folder has been removed or replaced since the last call, and then locks the one that has its
  /// name. It fails while the folder's volume is not mounted, and makes nothing on the bare mount point.
  Result<bool> keep();
  /// Whether the folder of that name is still the one that is locked.
  [[nodiscard]] bool is_in_place() const;

 private:
  explicit FolderLock(std::filesystem::path folder) : folder_(std::move(folder)) {}

  std::filesystem::path folder_;
  std::filesystem::path mount_point_ = "/";
  /// A clean-up of old files cannot take this lock away.
  Descriptor on_folder_;
  /// Only this one reaches other machines over NFS.
  Descriptor on_file_;
};

}  // namespace relaymesh::bank
