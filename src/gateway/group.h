#pragma once

#include <deque>

#include "custody/recovery/scrub.h"
#include "gateway/role.h"
#include "gateway/settings.h"
#include "gateway/stores.h"
#include "group/member.h"
#include "group/network/member_network.h"
#include "node/status.h"
#include "protocol/reports.h"

namespace relaymesh::gateway {

/// The first byte of a message between members that is for the API, and not for the group's core.
inline constexpr uint8_t kApiMessage = 0x80;
/// The same for the bank's view of the signed map, which goes to a member that has an earlier one.
inline constexpr uint8_t kMapMessage = 0x81;
/// And for how far an owner's audit log has its sessions.
inline constexpr uint8_t kAuditMessage = 0x82;

/// A gateway's part in its bank's group. It keeps a custody for each shard that this member owns, and puts those that
/// are served in `stores`.
class Group final : private group::Host {
 public:
  /// The gateway's.
  struct Owner {
    std::function<void(custody::Custody&)> on_opened;
    /// The transport must have let go of a peer that is no longer in `terms()` when this returns.
    Task on_peers_changed;
    Task on_caught_up;
    /// Whether the session to a peer that this member serves is in that state.
    std::function<bool(NodeId, protocol::SessionState)> is_in_state;
    std::function<bool(NodeId)> is_checking_routes;
    std::function<std::string(NodeId)> last_abort_cause;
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
                                              node::Membership& membership, Stores& stores, Owner owner);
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
    std::unique_ptr<custody::Custody> custody;
    std::optional<uint64_t> term;  ///< Nothing until it is served.
    Instant served_since;
    size_t verifications = 0;
    bool was_served = false;           ///< By any member, since this one started.
    custody::Briefing first_briefing;  ///< Until it has been opened.
  };
  struct Reading {
    std::function<Status()> read;
    std::function<void(Status)> done;
  };

  Group(io::EventLoop& loop, const Settings& settings, node::Membership& membership, Stores& stores, Owner owner);

  void open(group::ShardId shard, Runtime& runtime, store::DiskPtr disk, ByteView briefing,
            std::function<void(Status)> done) override;
  void on_serving(group::ShardId shard, const group::Term& term) override;
  [[nodiscard]] bool is_busy(group::ShardId shard) const override {
    return listener.is_busy && listener.is_busy(shard);
  }
  [[nodiscard]] Bytes briefing(group::ShardId shard) const override;
  [[nodiscard]] bool has_cut_off_peer(group::ShardId shard) const override;
  [[nodiscard]] bool is_fenced() const override;
  [[nodiscard]] uint64_t store_format(group::ShardId shard) const override {
    return shards_[shard].custody->label_format();
  }
  [[nodiscard]] uint64_t newest_store_format() const override { return custody::kNewestLabels; }
  [[nodiscard]] uint64_t batch_bytes(group::ShardId shard) const override {
    return shards_[shard].custody->batch_bytes();
  }
  [[nodiscard]] store::RoomUse room_use() const override { return custody::room_use(*options_.commons); }
  [[nodiscard]] store::Yield yield(group::ShardId shard) const override { return shards_[shard].custody->yield(); }
  void set_grant(group::ShardId shard, const store::Grant& grant) override { shards_[shard].custody->set_grant(grant); }
  void verify(group::ShardId shard, store::DiskPtr disk, store::SegmentLengths unread,
              std::function<void(Status)> done) override;
  void scrub(group::ShardId shard, store::DiskPtr disk, std::function<void(Status)> done) override;
  void find_flaws(store::DiskPtr disk, std::function<void(group::Flaws)> done) override;
  void drop_flaws(store::DiskPtr disk, std::function<void(Status)> done) override;
  void keep_leftovers(store::DiskPtr disk, bool is_whole, std::function<void(Status)> done) override;
  [[nodiscard]] bool has_leftovers() const override { return has_leftovers_; }
  [[nodiscard]] Status condition(group::ShardId shard) const override;
  void close(group::ShardId shard) override;
  void on_caught_up() override;
  void post(Task task) override { loop_.post(std::move(task)); }
  void on_owners_changed() override;
  void on_event(std::string_view name, std::optional<group::ShardId> shard, const std::string& detail) override;

  void scrub_on(const std::shared_ptr<custody::Scrub>& scrub, const std::function<void(Status)>& done);
  void read_in_turn(Reading reading);
  void read_next();
  /// Again and again while there are any, since the staff's command removes them behind its back.
  void look_for_leftovers();
  void pass_map_on();
  /// Nothing for a session of two other banks.
  [[nodiscard]] std::optional<NodeId> peer_of(const network::Session& session) const;
  [[nodiscard]] network::MapPtr map_for(group::ShardId shard) const;

  io::EventLoop& loop_;
  node::Membership& membership_;
  Stores& stores_;
  Owner owner_;
  group::MemberId self_;
  custody::Options options_;
  std::array<Shard, group::kShards> shards_;
  /// Those of whole stores go one at a time, so that they leave the disk and its threads to the stores.
  std::deque<Reading> readings_;
  std::filesystem::path data_dir_;
  bool has_leftovers_ = false;
  Timer leftovers_timer_{loop_, [this] { look_for_leftovers(); }};
  /// A look goes through every session.
  mutable Instant next_look_for_fences_;
  mutable bool is_fenced_ = false;
  bool draining_ = false;
  std::map<group::MemberId, Instant> next_map_at_;
  Timer map_timer_{loop_, [this] { pass_map_on(); }};
  mutable bool has_been_whole_ = false;
  std::unique_ptr<group::Network> network_;
  std::unique_ptr<group::Register> register_;
  std::unique_ptr<group::Member> member_;
  Lifetime lifetime_;
};

/// What is wrong with the group, in words.
std::vector<std::string> group_problems(const group::GroupReport& report);
node::GroupStatus group_status(const group::GroupReport& report);

}  // namespace relaymesh::gateway
