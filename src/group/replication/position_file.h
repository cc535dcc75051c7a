#pragma once

#include <mutex>

#include "group/replication/log.h"
#include "store/journal.h"

namespace relaymesh::group {

/// Where a copy notes how far it is. The note never goes back, but for `start_again`. Thread-safe. Calls block.
class PositionFile {
 public:
  /// `copy` has all the copy's files, and `store` those of its store.
  PositionFile(store::DiskPtr copy, store::DiskPtr store) : copy_(std::move(copy)), store_(std::move(store)) {}

  struct Found {
    Position position = 0;
    /// The journal is older than it was at that position, as after a restore of some files.
    bool has_gone_back = false;
  };
  /// What an earlier process left, if anything.
  static std::optional<Position> read(store::Disk& copy);
  std::optional<Found> find();

  /// Notes it as the last write of one commit. With the frames among `writes`, the journal has `journal_bytes` or more.
  store::DiskStatus mark(Position position, std::span<const store::FilePtr> files = {},
                         std::vector<store::Write> writes = {}, uint64_t journal_bytes = 0);
  /// Makes the file if need be, and syncs all names first.
  store::DiskStatus seal(Position position);
  /// Leaves a position that both sectors agree on, since the old one may be higher.
  store::DiskStatus start_again(Position position);

 private:
  store::DiskStatus commit(const std::optional<store::JournalTip>& tip, Position position,
                           std::span<const store::FilePtr> files, std::vector<store::Write> writes);

  const store::DiskPtr copy_;
  const store::DiskPtr store_;
  std::mutex mutex_;
  store::FilePtr file_;
  bool exists_ = false;
  size_t next_slot_ = 0;
  Position marked_ = 0;
  bool has_synced_a_name_ = false;
  uint64_t named_salt_ = 0;
};

}  // namespace relaymesh::group
