#pragma once

#include <map>

#include "base/random.h"
#include "store/fence.h"

namespace relaymesh::testing {

/// A directory in memory that keeps only the promises of store::Disk. One thread only.
class SimulatedDisk {
 public:
  /// Each file's bytes, by name. An empty image is a wiped disk.
  using Image = std::map<std::string, Bytes>;

  explicit SimulatedDisk(uint64_t seed = 1);

  /// The directory as one process sees it. Mounting again is `kill -9`: every call through an earlier mount then
  /// fails and changes nothing, and unsynced writes stay readable but unsynced.
  store::DiskPtr mount();
  /// So small that it often wraps round.
  static constexpr uint64_t kLogBytes = 512 * 1024;
  /// The same under a redo log.
  Result<store::DiskPtr> mount_with_log(const store::Fence& fence, uint64_t half_bytes = kLogBytes / 2);
  /// Ends the mount. Each unsynced sector, change of length and change of name is kept or lost by chance.
  void lose_power();

  [[nodiscard]] Image snapshot() const;
  /// Ends the mount, and makes the image the synced contents.
  void restore(const Image& image);

  /// One write, or one sync, fails after this many more have succeeded. A failed write leaves a part behind. A
  /// failed sync leaves its bytes readable, and no later sync saves them, as on Linux.
  void fail_write(uint64_t after = 0);
  void fail_sync(uint64_t after = 0);
  /// The mount ends, as by a kill, after this many more writes, syncs and changes of names.
  void end_mount_after(uint64_t calls);
  /// While set, a sync reports success and saves nothing: to plant the bug of acknowledging before the sync.
  void ignore_syncs(bool ignore);
  void set_capacity(uint64_t bytes);
  /// What other programs hold of the file system, beside that capacity.
  void set_others_bytes(uint64_t bytes);
  /// While it has none, no file can be opened.
  void set_has_descriptors(bool has);
  /// While it is, no file can be made, written or opened for writing.
  void set_read_only(bool is);
  /// Hard ones, which FAT lacks.
  void set_has_links(bool has);
  /// Every sector of the file is bad from now on.
  void fail_reads(const std::string& name);
  /// In place, as rot does.
  void flip_a_bit(const std::string& name, size_t offset);

  [[nodiscard]] uint64_t used_bytes() const;
  [[nodiscard]] uint64_t syncs() const;
  [[nodiscard]] uint64_t syncs_of_names() const;

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace relaymesh::testing
