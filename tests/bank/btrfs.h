#pragma once

namespace relaymesh::bank {

/// While one lasts, every file system of this process says that it is btrfs.
class Btrfs {
 public:
  Btrfs();
  Btrfs(const Btrfs&) = delete;
  Btrfs& operator=(const Btrfs&) = delete;
  ~Btrfs();
};

}  // namespace relaymesh::bank
