#pragma once

#include "group/election/takeover.h"
#include "group/shard.h"

namespace relaymesh::group {

/// One member's way into the era of a takeover, with its shards stopped. A survivor compares copies with the other
/// survivors, and owns the shards of which it has the best (rule 15). A copy that may hold more than the one that goes
/// on is given up only once the host has kept its batches, and a latecomer's all may (rule 16).
class Succession {
 public:
  enum class Part : uint8_t { kSurvivor, kLatecomer };

  /// `done` comes once the pledges in memory are of the new era.
  Succession(Context& context, std::span<const std::unique_ptr<Shard>> shards, Part part, Task done)
      : context_(context), shards_(shards), part_(part), done_(std::move(done)) {}

  /// At each review until then. Returns what it waits for.
  std::string advance();
  /// For the heartbeat, even after that.
  [[nodiscard]] std::optional<Inventory> inventory() const;

 private:
  enum class Phase : uint8_t { kStopping, kReading, kSaving, kComparing, kSorting, kStamping };

  /// Another survivor's whole copy, or all other copies, would be made from it. So it is read before the heir is
  /// chosen.
  [[nodiscard]] bool may_replace_another(ShardId shard) const;
  void read_copies();
  void take_inventory();
  /// Null unless that very process has said it, in this era.
  [[nodiscard]] const Heartbeat* word_of(const Life& survivor) const;
  void compare();
  void sort();
  void prove(ShardId shard);
  void set_aside(ShardId shard);
  void stamp();
  void on_shard_done();
  [[nodiscard]] const Directory& directory() const { return context_.book.pledges.directory; }

  Context& context_;
  std::span<const std::unique_ptr<Shard>> shards_;
  Part part_;
  Task done_;
  Phase phase_ = Phase::kStopping;
  std::string waits_for_ = "its disk, in a takeover";
  Inventory own_;
  std::array<Inheritance, kShards> inheritances_;
  size_t shards_left_ = 0;  ///< In this phase.
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
