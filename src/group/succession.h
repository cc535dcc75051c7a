#pragma once

#include "group/election/takeover.h"
#include "group/replication/repair.h"
#include "group/shard.h"

namespace relaymesh::group {

/// One member's way into the era of a takeover, with its shards stopped. A survivor compares copies with the other
/// survivors, and owns the shards of which it has the best (rule 15). A copy that may hold more than the one that goes
/// on is given up only once the host has kept its batches, and a latecomer's all may (rule 16).
class Succession {
 public:
  enum class Part : uint8_t { kSurvivor, kLatecomer };

  /// `done` comes once the pledges in memory are of the new era. A survivor that has restarted goes on from its
  /// inventory. If the group has gone on without it, `done` comes with nothing changed, and it is a latecomer.
  Succession(MemberContext& context, std::span<const std::unique_ptr<Shard>> shards, Part part, Task done)
      : context_(context), shards_(shards), part_(part), done_(std::move(done)) {}

  /// At each review until then. Returns what it waits for.
  std::string advance();
  void on_spares(MemberId from, Spares spares);
  [[nodiscard]] bool is_saving_inventory() const { return phase_ == Phase::kSaving; }

 private:
  enum class Phase : uint8_t { kStopping, kReading, kSaving, kComparing, kSorting, kStamping };

  /// Each, since the others may be made from any.
  void read_copies();
  void read(ShardId shard);
  void repair(ShardId shard);
  void on_read(ShardId shard);
  void take_inventory();
  /// Null until it has shown one in this era.
  [[nodiscard]] const Inventory* inventory_of(MemberId survivor) const;
  /// Every shard has had a term since the takeover.
  [[nodiscard]] bool is_long_over() const;
  void compare();
  void sort();
  void prove(ShardId shard);
  /// Keeps the copy's batches for the staff, and gives it up.
  void set_aside(ShardId shard);
  /// The same, but it gives up only what is damaged.
  void cut_out_damage(ShardId shard);
  /// Tries until it succeeds.
  void persist(const std::function<void(std::function<void(Status)>)>& attempt, const Task& then);
  void stamp();
  void on_shard_done();
  [[nodiscard]] const Directory& directory() const { return context_.book.pledges.directory; }

  MemberContext& context_;
  std::span<const std::unique_ptr<Shard>> shards_;
  Part part_;
  Task done_;
  Phase phase_ = Phase::kStopping;
  std::string waits_for_ = "its disk, in a takeover";
  std::array<Inheritance, kShards> inheritances_;
  std::map<ShardId, Repair> repairs_;
  std::array<bool, kShards> has_sound_records_{};
  size_t shards_left_ = 0;  ///< In this phase.
  Lifetime lifetime_;
};

/// This member's in the latest takeover, while another survivor may need it.
std::optional<Inventory> inventory_to_show(const MemberContext& context);

}  // namespace relaymesh::group
