#pragma once

namespace relaymesh::bank {

/// While one lasts, every file system of this process has the faults of a poor one. It keeps no birth times, as NFS,
/// gives a new folder the inode of the old, and takes no colon in a new name, as SMB.
class PoorFileSystem {
 public:
  enum class Handles { kKept, kNone };

  explicit PoorFileSystem(Handles handles = Handles::kKept);
  PoorFileSystem(const PoorFileSystem&) = delete;
  PoorFileSystem& operator=(const PoorFileSystem&) = delete;
  ~PoorFileSystem();
};

}  // namespace relaymesh::bank
