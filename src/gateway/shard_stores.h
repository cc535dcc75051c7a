#pragma once

#include <unordered_map>

#include "gateway/gateway.h"

namespace relaymesh::gateway {

/// One opening of one shard. What is said of an earlier one is ignored.
struct Opening {
  group::ShardId shard = 0;
  uint64_t number = 0;
};

/// What a member's core asks of an open store, as values.
struct ShardSummary {
  Opening opening;
  Bytes briefing;
  bool has_cut_off_peer = false;
  std::optional<uint64_t> fencing_era;
  uint64_t store_format = 0;
  uint64_t batch_bytes = 0;
  store::Yield yield;
  Status condition;
};

struct WorkerSummary {
  store::RoomUse room_use;
  std::vector<ShardSummary> shards;
};

/// The stores of the shards that one of a member's workers has open. Used on that worker's loop. Their disk jobs go by
/// way of the control loop, where each shard's tenure holds back their ends.
class ShardStores {
 public:
  /// These lead to the control loop, and keep their order.
  struct Owner {
    /// `end_job` follows, unless the shard closes. The briefing is as new as all that the job writes.
    std::function<void(Opening, uint64_t number, Work, Task job, Bytes briefing)> on_job;
    std::function<void(WorkerSummary)> on_summary;
    /// It follows a summary that has the request.
    Task ask_for_room;
  };

  ShardStores(Gateway& gateway, std::shared_ptr<custody::Budgets> budgets, Owner owner);
  ShardStores(const ShardStores&) = delete;
  ShardStores& operator=(const ShardStores&) = delete;
  ~ShardStores() {
    gateway_.on_map = [] {};
  }

  /// A summary with the shard comes before `done` is told of a success.
  void open(Opening opening, store::DiskPtr disk, custody::Options options, custody::Briefing briefing,
            std::function<void(Status)> done);
  /// Puts the open store among the gateway's.
  void serve(group::ShardId shard);
  /// The endpoint has let go of its peers.
  void close(group::ShardId shard);
  void end_job(group::ShardId shard, uint64_t number);

  void set_grant(group::ShardId shard, const store::Grant& grant);
  /// The shard gives no space back, open or not, until each hold has had its release.
  void hold_space(group::ShardId shard);
  void release_space(group::ShardId shard);
  void summarise();

 private:
  /// It is the runtime of the shard's store.
  struct Shard final : Runtime {
    explicit Shard(ShardStores& stores) : stores(stores), loop(stores.gateway_.loop()) {}

    [[nodiscard]] Instant now() const override { return loop.now(); }
    [[nodiscard]] WallTime wall_time() const override { return loop.wall_time(); }
    Random& random() override { return loop.random(); }
    TimerId schedule(Instant when, Task task) override { return loop.schedule(when, std::move(task)); }
    void cancel(TimerId id) override { loop.cancel(id); }
    void offload(Work kind, Task job, Task done) override;

    ShardStores& stores;
    io::EventLoop& loop;
    Opening opening;
    /// They may hold what only this loop may touch, so only their numbers leave it.
    std::unordered_map<uint64_t, Task> awaited_jobs;
    std::unique_ptr<custody::Custody> custody;
    size_t holds = 0;
    /// A look goes through every session.
    Instant next_look_for_fences;
    std::optional<uint64_t> fencing_era;
  };

  void apply_map();
  [[nodiscard]] network::MapPtr map_for(group::ShardId shard) const;
  [[nodiscard]] bool has_cut_off_peer(const custody::Custody& custody) const;
  [[nodiscard]] std::optional<uint64_t> fencing_era(const custody::Custody& custody) const;
  ShardSummary summary_of(Shard& shard);

  Gateway& gateway_;
  Owner owner_;
  std::shared_ptr<custody::Commons> commons_;
  std::deque<Shard> shards_;
  uint64_t last_job_ = 0;
};

/// Nothing for a session of two other banks.
std::optional<NodeId> other_end(const network::Session& session, NodeId bank);

}  // namespace relaymesh::gateway
