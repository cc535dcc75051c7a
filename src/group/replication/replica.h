#pragma once

#include "group/replication/copy.h"

namespace relaymesh::group {

/// A member's promise, record and copy for one shard, and its side of a feed. A copy that may count stays as it is
/// until a new one beside it and its stamp are on disk together (rule 8). Any other gives up its stamp, and is mended.
class Replica {
 public:
  /// Blocks, to find the copy.
  Replica(MemberContext& context, ShardId shard);

  [[nodiscard]] Pledge& pledge() const { return context_.book.pledges.shards[shard_]; }
  [[nodiscard]] Holding holding() const;
  [[nodiscard]] Copy* copy() const { return copy_.get(); }

  /// The caller has raised the promise to the shipment's term.
  void on_shipment(MemberId from, Shipment shipment);
  void tick();
  /// Takes no more of the feed, and gives up a copy that is not yet whole.
  void end_feed();
  [[nodiscard]] bool is_being_filled() const { return inflow_ && inflow_->fresh; }
  /// Its stamp on disk is then none.
  [[nodiscard]] bool is_half_mended() const { return copy_ && copy_->id() == half_mended_; }
  /// Stamps the copy as it is, if the term is still the promise by then. `done` comes once that is on disk.
  void stamp(const Term& term, bool is_open, Task done);
  void release();
  /// For one that has no copy. It is on disk once it is stamped.
  void start_empty() { copy_ = std::make_unique<Copy>(context_, shard_, 0); }

 private:
  struct Inflow {
    MemberId from = 0;
    Term term;
    Applied applied;
    uint64_t shipments = 0;
    /// No later shipment is acknowledged meanwhile, or the owner would stop asking before it had heard of these.
    size_t adoptions_under_way = 0;
    std::unique_ptr<Copy> fresh;
    Lifetime lifetime;
  };

  bool begin_feed(MemberId from, Shipment& first);
  void begin_mending(Shipment& first);
  void adopt(Adoption adoption, const Term& term, Task done);
  /// Makes this the member's copy, and erases the other once that is on disk.
  void switch_to(std::unique_ptr<Copy> copy, const Term& stamp, Task done);
  void acknowledge();

  MemberContext& context_;
  ShardId shard_;
  std::unique_ptr<Copy> copy_;
  uint64_t half_mended_ = 0;
  std::unique_ptr<Inflow> inflow_;
};

}  // namespace relaymesh::group
