#pragma once

namespace relaymesh::bank {

/// While one lasts, every file system of this process says that it is btrfs.
class Btrfs {
 public:
  Btrfs();
  Btrfs(const Btrfs&) = delete;
  Btrfs& operator=(const Btrfs&) = delete;
  ~Btrfs();

  /// Whether a whole file system has been synced since this began, which empties btrfs's log.
  static bool has_committed();
};

}  // namespace relaymesh::bank
