#pragma once

namespace relaymesh::bank {

/// While one lasts, every file system of this process says that it is btrfs.
class Btrfs {
 public:
  Btrfs();
  Btrfs(const Btrfs&) = delete;
  Btrfs& operator=(const Btrfs&) = delete;
  ~Btrfs();

  /// The machine then seems to have started after every change so far, and before any later one.
  static void reboot();
};

}  // namespace relaymesh::bank
