#pragma once

#include <deque>

#include "custody/recovery/scrub.h"
#include "gateway/shard_stores.h"
#include "gateway/workers.h"
#include "group/election/placement.h"
#include "group/member.h"
#include "group/network/member_network.h"
#include "node/status.h"

namespace relaymesh::gateway {

/// The first byte of a message between members that is for the API, and not for the group's core.
inline constexpr uint8_t kApiMessage = 0x80;
/// The same for the bank's view of the signed map, which goes to a member that has an earlier one.
inline constexpr uint8_t kMapMessage = 0x81;
/// And for how far an owner's audit log has its sessions.
inline constexpr uint8_t kAuditMessage = 0x82;

/// A gateway's part in its bank's group. It runs on the control loop, and has the store of each shard that this member
/// owns kept by that shard's worker. It is made and destroyed while no worker's thread runs.
class Group final : private group::Host {
 public:
  /// The gateway's.
  struct Owner {
    /// `terms()` has changed, and the shard's worker is about to be told.
    Task on_peers_changing;
    Task on_caught_up;
    /// What the member says of its group may have changed.
    Task on_reviewed;
  };
  /// The API's. Any may be empty.
  struct Listener {
    /// Whatever still uses the shard's custody must end now.
    std::function<void(group::ShardId)> on_closing;
    std::function<bool(group::ShardId)> is_busy;
    Task on_owners_changed;
    std::function<void(group::MemberId from, const Buffer& message)> on_message;
    std::function<void(group::MemberId)> on_hung_up;
  };

  static Result<std::unique_ptr<Group>> start(io::EventLoop& loop, const Settings& settings, const Parts& parts,
                                              store::DiskPtr disk, group::Member::Origin origin,
                                              node::Membership& membership, Workers& workers, Owner owner);
  ~Group() override;

  /// For a founder, before its shards open: what its lone store knew of the peers (rule 12).
  void brief(const custody::Briefing& briefing);

  void apply_map();
  void drain(Task done);

  [[nodiscard]] group::MemberId self() const { return self_; }
  [[nodiscard]] group::Member& member() const { return *member_; }
  [[nodiscard]] group::Network& network() const { return *network_; }
  /// The peers that this member serves, with the numbers of their terms.
  [[nodiscard]] std::map<NodeId, uint64_t> terms() const;
  [[nodiscard]] Shards served() const;
  /// It does not change while the process runs.
  [[nodiscard]] const group::Deal& deal() const { return deal_; }
  [[nodiscard]] Instant served_since(group::ShardId shard) const { return shards_[shard].served_since; }
  /// The peers that have a session with this bank.
  [[nodiscard]] std::vector<NodeId> peers_in(group::ShardId shard) const;
  [[nodiscard]] group::GroupReport report() const;
  [[nodiscard]] bool hears_majority() const { return member_->hears_majority(); }
  [[nodiscard]] Status check_ready() const;

  Listener listener;
  std::function<void(const Buffer&)> on_audit_marks = [](const Buffer&) {};

 private:
  struct Shard {
    Runtime* tenure = nullptr;  ///< Null while it is closed.
    ShardSummary summary;
    /// The latest grant's. The store reads it at once, since the member tells the others that it has.
    std::atomic<uint64_t> limit = 0;
    std::optional<uint64_t> term;  ///< Nothing until it is served.
    Instant served_since;
    bool was_served = false;           ///< By any member, since this one started.
    custody::Briefing first_briefing;  ///< Until it has been opened.
  };
  struct Worker {
    std::unique_ptr<ShardStores> stores;  ///< Only for tasks on that worker.
    store::RoomUse room_use;
  };
  struct Reading {
    std::function<Status()> read;
    std::function<void(Status)> done;
  };

  Group(io::EventLoop& loop, const Settings& settings, node::Membership& membership, Workers& workers, Owner owner);

  void open(group::ShardId shard, Runtime& runtime, store::DiskPtr disk, ByteView briefing,
            std::function<void(Status)> done) override;
  void on_serving(group::ShardId shard, const group::Term& term) override;
  [[nodiscard]] bool is_busy(group::ShardId shard) const override {
    return listener.is_busy && listener.is_busy(shard);
  }
  void look_at_stores() override;
  [[nodiscard]] Bytes briefing(group::ShardId shard) const override { return shards_[shard].summary.briefing; }
  [[nodiscard]] bool has_cut_off_peer(group::ShardId shard) const override {
    return shards_[shard].summary.has_cut_off_peer;
  }
  [[nodiscard]] std::vector<group::ShardId> shards_carried_without(const std::vector<NodeId>& relays) override;
  [[nodiscard]] std::optional<uint64_t> fencing_era() const override {
    std::optional<uint64_t> latest;
    for (const Shard& shard : shards_) latest = std::max(latest, shard.summary.fencing_era);
    return latest;
  }
  [[nodiscard]] uint64_t store_format(group::ShardId shard) const override {
    return shards_[shard].summary.store_format;
  }
  [[nodiscard]] uint64_t newest_store_format() const override { return custody::kNewestLabels; }
  [[nodiscard]] uint64_t batch_bytes(group::ShardId shard) const override { return shards_[shard].summary.batch_bytes; }
  [[nodiscard]] store::RoomUse room_use() const override;
  [[nodiscard]] store::Yield yield(group::ShardId shard) const override { return shards_[shard].summary.yield; }
  void set_grant(group::ShardId shard, const store::Grant& grant) override;
  void verify(group::ShardId shard, store::DiskPtr disk, store::SegmentLengths unread,
              std::function<void(Status)> done) override;
  void scrub(group::ShardId shard, store::DiskPtr disk, std::function<void(Status)> done) override;
  void find_flaws(store::DiskPtr disk, std::function<void(group::Flaws)> done) override;
  void drop_flaws(store::DiskPtr disk, std::function<void(Status)> done) override;
  void keep_leftovers(store::DiskPtr disk, bool is_whole, std::function<void(Status)> done) override;
  [[nodiscard]] bool has_leftovers() const override { return has_leftovers_; }
  [[nodiscard]] Status condition(group::ShardId shard) const override { return shards_[shard].summary.condition; }
  void close(group::ShardId shard) override;
  void on_caught_up() override;
  void post(Task task) override { loop_.post(std::move(task)); }
  void on_owners_changed() override;
  void on_reviewed() override { owner_.on_reviewed(); }
  void on_event(std::string_view name, std::optional<group::ShardId> shard, const std::string& detail) override;

  void scrub_on(const std::shared_ptr<custody::Scrub>& scrub, const std::function<void(Status)>& done);
  void read_in_turn(Reading reading);
  void read_next();
  /// Again and again while there are any, since the staff's command removes them behind its back.
  void look_for_leftovers();
  void pass_map_on();
  [[nodiscard]] std::optional<NodeId> peer_of(const network::Session& session) const {
    return other_end(session, membership_.credentials().self);
  }
  [[nodiscard]] std::array<double, group::kShards> weights() const;
  [[nodiscard]] ShardStores::Owner owner_for(size_t worker);
  /// Runs the task on the shard's worker.
  void tell(group::ShardId shard, std::function<void(ShardStores&, Gateway&)> task);
  /// Null if that one has closed.
  Shard* find(Opening opening);
  void run_job(Opening opening, uint64_t number, Work kind, Task job, Bytes briefing);

  io::EventLoop& loop_;
  node::Membership& membership_;
  Workers& workers_;
  Owner owner_;
  group::MemberId self_;
  custody::Options options_;
  std::shared_ptr<custody::Budgets> budgets_ = custody::make_budgets();
  group::Deal deal_{};
  std::array<Shard, group::kShards> shards_;
  std::deque<Worker> crew_;
  uint64_t last_opening_ = 0;
  /// Those of whole stores go one at a time, so that they leave the disk and its threads to the stores.
  std::deque<Reading> readings_;
  std::filesystem::path data_dir_;
  bool has_leftovers_ = false;
  Timer leftovers_timer_{loop_, [this] { look_for_leftovers(); }};
  bool draining_ = false;
  /// The last answer of `shards_carried_without` under this map, and the relays that it was for.
  std::vector<group::ShardId> carried_;
  std::optional<std::vector<NodeId>> carried_without_;
  std::map<group::MemberId, Instant> next_map_at_;
  Timer map_timer_{loop_, [this] { pass_map_on(); }};
  mutable bool has_been_whole_ = false;
  std::unique_ptr<group::Network> network_;
  std::unique_ptr<group::Register> register_;
  std::unique_ptr<group::Member> member_;
  Lifetime lifetime_;
};

/// As `group::Host::shards_carried_without`, for that bank.
std::vector<group::ShardId> shards_carried_without(const network::Map& map, NodeId bank,
                                                   const std::vector<NodeId>& relays);

/// What is wrong with the group, in words.
std::vector<std::string> group_problems(const group::GroupReport& report);
node::GroupStatus group_status(const group::GroupReport& report);

}  // namespace relaymesh::gateway
