#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "base/descriptor.h"

namespace relaymesh::bank {

/// Whatever a collector has noted below this folder is then of an earlier boot of the machine.
void reboot(const std::filesystem::path& root);

/// While one lasts, it works out what a loss of power could leave of a folder, at each rename, removal and sync of this
/// process. A file has only the bytes that were synced.
class PowerCuts {
 public:
  /// How changes to names reach the disk.
  enum class Disk : uint8_t {
    /// As on a journalling file system. A folder's sync brings all changes up to its own last.
    kInOrder,
    /// A folder's sync brings its own alone, so a file that was moved may have both names, or neither.
    kByFolder,
    /// The same, but it also brings the new names of the files that have left it. That is btrfs at its worst.
    kBtrfs,
  };

  struct Outcome {
    /// By their paths below the root.
    std::map<std::filesystem::path, std::string> files;
    /// What the rest of the world had by then, by the caller's count.
    uint64_t progress = 0;
    /// For each further name of a file, its first.
    std::map<std::filesystem::path, std::filesystem::path> links;

    auto operator<=>(const Outcome&) const = default;
    /// The folders stay as they are, and the machine has booted again.
    void restore(const std::filesystem::path& root) const;
  };

  /// All that the root has now counts as synced.
  PowerCuts(std::filesystem::path root, std::function<uint64_t()> progress, Disk disk = Disk::kInOrder);
  PowerCuts(const PowerCuts&) = delete;
  PowerCuts& operator=(const PowerCuts&) = delete;
  ~PowerCuts();

  /// Ends the watch.
  std::set<Outcome> finish();
  /// Makes a system call, which syncs that descriptor if there is one.
  static int around(const std::function<long()>& call, int synced = -1);

 private:
  using Names = std::map<std::filesystem::path, ino_t>;

  void note_names();
  void note_sync(int descriptor);

  std::filesystem::path root_;
  std::function<uint64_t()> progress_;
  Disk disk_;
  /// `progress_` may itself remove and sync.
  std::recursive_mutex mutex_;
  Names present_;
  /// The disk has one of these.
  std::vector<Names> versions_;
  std::map<ino_t, std::string> synced_;
  /// So that no inode is used twice.
  std::map<ino_t, Descriptor> held_;
  std::set<Outcome> outcomes_;
};

}  // namespace relaymesh::bank
