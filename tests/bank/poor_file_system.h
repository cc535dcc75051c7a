#pragma once

#include <functional>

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

/// Runs once, as if this thread were held up before its next `statx`.
inline thread_local std::function<void()> before_next_statx;

/// While it is set, every file system seems to this thread to be served by FUSE, as one that others share may be.
inline thread_local bool is_on_fuse = false;

}  // namespace relaymesh::bank
