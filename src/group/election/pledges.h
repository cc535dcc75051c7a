#pragma once

#include "group/disk_queue.h"
#include "group/messages.h"
#include "store/fence.h"

namespace relaymesh::group {

/// What a member has on disk about one shard, beside its copy.
struct Pledge {
  Term promise;
  Record record;
  Term stamp;
  uint64_t copy = 0;  ///< Names the copy's files. Zero for none.
};

struct Pledges {
  MemberId self = 0;
  Directory directory;
  std::array<Pledge, kShards> shards;
  /// Behind the directory's era until it has sorted its copies for that (rule 16).
  uint64_t copies_era = 0;
  /// Of the last takeover that had this member among its survivors.
  uint64_t survived_era = 0;
  /// The last that it made. The other survivors may have acted on it, so a restart must not change it.
  std::optional<Inventory> inventory;
  /// The newest `Host::store_format` of any store that it has owned.
  uint64_t store_format = 0;

  [[nodiscard]] uint64_t inventory_era() const { return inventory ? inventory->remarks.era : 0; }
  /// It has never caught up, or has lost its disk since.
  [[nodiscard]] bool is_empty() const { return shards.front().record.term == Term{}; }
  /// As one whose disk is full does.
  [[nodiscard]] bool has_given_up_its_copies() const {
    return !is_empty() && std::ranges::all_of(shards, [](const Pledge& pledge) { return pledge.copy == 0; });
  }
};

inline const std::string kPledgesName = "group";

/// A member's: a word of that file's first line.
store::Fence pledges_fence();

/// These two block. The file is replaced in one step.
Result<Pledges> read_pledges(store::Disk& disk);
store::DiskStatus write_pledges(store::Disk& disk, const Pledges& pledges);

/// Keeps the file up with the pledges in memory. Changes that come together share one write.
class PledgeBook {
 public:
  PledgeBook(Runtime& runtime, store::DiskPtr disk, Pledges pledges, std::function<void(const Error&)> on_failure)
      : pledges(std::move(pledges)),
        runtime_(runtime),
        disk_(std::move(disk)),
        queue_(runtime, std::move(on_failure)) {}

  /// `done` comes once the pledges, as they are now or later, are on disk.
  void save(Task done = [] {});
  [[nodiscard]] bool is_idle() const { return queue_.is_idle(); }
  /// What the last write took, with its two syncs, or the one under way if that is longer.
  [[nodiscard]] Duration save_time() const { return is_idle() ? took_ : std::max(took_, runtime_.now() - began_); }
  [[nodiscard]] Duration finished_save_time() const { return took_; }

  Pledges pledges;

 private:
  void write();

  Runtime& runtime_;
  store::DiskPtr disk_;
  DiskQueue queue_;
  std::vector<Task> waiting_;
  Instant began_;
  Duration took_{};
};

}  // namespace relaymesh::group
