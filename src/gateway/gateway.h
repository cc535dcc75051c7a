#pragma once

#include <deque>

#include "gateway/group.h"
#include "gateway/reporting/coordinator_link.h"
#include "group/founding/founding.h"
#include "node/key_spreader.h"

namespace relaymesh::gateway {

/// How long one session's re-plans took.
struct Replans {
  static constexpr size_t kMaxRecent = 256;

  std::deque<Duration> recent;
  uint64_t count = 0;
  Duration total{};
};

/// The parts that talk to other nodes.
struct Transport {
  std::unique_ptr<io::UdpLinks> links;
  std::unique_ptr<protocol::Endpoint> endpoint;
  std::unique_ptr<node::CoordinatorLink> coordinator;
  std::unique_ptr<node::KeySpreader> spreader;
  bool has_started_links = false;
};

/// The state of a session that has left the map.
inline constexpr std::string_view kRemovedName = "removed";

/// One bank's map, batches and transport, joined. Used on the loop's thread. A call about a peer is for one that
/// `stores()` serves.
class Gateway final : private protocol::EndpointOwner {
 public:
  static Result<std::unique_ptr<Gateway>> start(io::EventLoop& loop, const Settings& settings, const Parts& parts);
  ~Gateway() override;
  /// Once the loop has ended and nothing uses the gateway. Leaves the relays and the group, so that nobody waits
  /// on it, and then blocks to post the ledger's last page.
  void stop();

  [[nodiscard]] Runtime& runtime() const { return loop_; }
  [[nodiscard]] Duration own_lag() const { return loop_.lag(); }
  [[nodiscard]] NodeId self() const { return membership_->credentials().self; }
  [[nodiscard]] const network::Map& map() const { return *membership_->map(); }
  [[nodiscard]] const std::string& name_of(NodeId node) const { return map().network.node(node).name; }
  [[nodiscard]] PeerChannel names_of(const ChannelId& channel) const { return {name_of(channel.peer), channel.name}; }
  [[nodiscard]] node::Membership& membership() const { return *membership_; }
  [[nodiscard]] const Stores& stores() const { return stores_; }
  [[nodiscard]] custody::Custody& custody(const ChannelId& channel) const { return stores_.of(channel.peer); }
  /// Null for a bank of one gateway.
  [[nodiscard]] Group* group() const { return group_.get(); }
  /// Those that it runs by, which have no group until it is a member.
  [[nodiscard]] const Settings& settings() const { return settings_; }

  [[nodiscard]] bool is_lone() const { return lone_custody_ != nullptr; }
  // These three are for a lone gateway.
  [[nodiscard]] custody::Custody& lone_custody() const { return *lone_custody_; }
  [[nodiscard]] const store::DiskPtr& lone_disk() const { return lone_disk_; }
  /// Blocks. Nothing may be using the store, which is closed, copied a last time and replaced by the draft. A failure
  /// stops the loop, and is kept. The next start is then a lone gateway's or a member's, with nothing lost.
  Status become_member(const node::GroupSettings& group, node::GroupDraft& draft);
  [[nodiscard]] const Status& failure() const { return failure_; }

  /// Null once a newer process has taken this gateway's place.
  [[nodiscard]] const Transport* transport() const { return displaced_ ? nullptr : transport_.get(); }

  /// Why requests should go elsewhere, or wait, if they should.
  [[nodiscard]] Status check_ready() const;
  /// False if the bank may have sessions that this map lacks, as when it came back with an old disk.
  [[nodiscard]] bool knows_all_sessions() const;
  /// It may lack sessions, and can expect to learn of them.
  [[nodiscard]] bool awaits_map() const;
  /// This map lacks the channel, and a later one may have brought it back.
  [[nodiscard]] bool may_have_returned(const ChannelId& channel, custody::Side side) const;
  /// Zero unless a coordinator has told the time.
  [[nodiscard]] std::chrono::seconds coordinator_clock_ahead() const;

  [[nodiscard]] bool sends_to(const ChannelId& to) const { return map().network.has_channel(self(), to.peer, to.name); }
  [[nodiscard]] bool receives_from(const ChannelId& from) const {
    return map().network.has_channel(from.peer, self(), from.name);
  }
  [[nodiscard]] bool is_closing(NodeId to) const;
  /// The sessions in the map, and those that have left it with batches that are not yet collected.
  [[nodiscard]] std::vector<NodeId> outbound_peers() const;
  [[nodiscard]] std::vector<NodeId> inbound_peers() const;
  /// Likewise one session's channels. The unnamed one is always there, and first.
  [[nodiscard]] std::vector<ChannelId> channels(NodeId peer, custody::Side side) const;

  // These need a transport. A session that has left the map has a blank report.
  /// As `Endpoint::intake`, for any peer.
  protocol::Intake intake(NodeId to);
  [[nodiscard]] protocol::SessionReport session(NodeId to) const;
  [[nodiscard]] protocol::InboundReport inbound(NodeId from) const;
  [[nodiscard]] std::vector<protocol::InboundReport> inbound() const;
  [[nodiscard]] std::string_view state_name(const ChannelId& to) const;

  /// A full spool is known only by its refusals, since room depends on a batch's size.
  void note_spool(const ChannelId& to, bool is_full);
  [[nodiscard]] bool spool_is_full(const ChannelId& to) const;

  [[nodiscard]] node::Backlog backlog(const ChannelId& to) const;
  [[nodiscard]] const Replans& replans(NodeId to) const;

  /// Runs when an inbox has new batches, or comes to this member.
  Task on_stored;
  /// As `Endpoint::on_checked`.
  std::function<void(NodeId to)> on_checked = [](NodeId) {};

 private:
  Gateway(io::EventLoop& loop, Settings settings, Parts parts)
      : loop_(loop),
        settings_(std::move(settings)),
        parts_(std::move(parts)),
        cause_timer_(loop, [this] { log_causes(); }),
        link_timer_(loop, [this] { tell_group_of_links(); }),
        file_timer_(loop, [this] { measure_files(); }) {}

  Status start_transport();
  void start_links();
  void stop_transport();
  Status start_stores(store::DiskPtr disk, group::Member::Origin origin = group::Member::Origin::kUnknown);
  Status start_as_founder(const node::GroupSettings& group, node::GroupDraft& draft);
  void apply_peers();
  void watch(custody::Custody& custody);
  void apply_map();
  [[nodiscard]] std::vector<node::Backlog> backlogs() const;
  void describe(node::NodeStatus& status) const;
  void log_causes();
  void tell_group_of_links();
  void measure_files();

  protocol::StreamSource& source_for(NodeId to) override { return custody(to).source_for(to); }
  protocol::StreamSink& sink_for(NodeId from) override { return custody(from).sink_for(from); }
  void on_session_state(NodeId to, protocol::SessionState state) override;
  void on_replanned(NodeId to, Duration took) override;
  void on_displaced() override;

  io::EventLoop& loop_;
  Settings settings_;
  Parts parts_;
  Status failure_;
  Instant started_ = loop_.now();
  std::map<NodeId, Replans> replans_;
  /// When each channel's spool last had no room for a batch, unless one has been taken since.
  std::map<ChannelId, Instant> spool_full_at_;
  /// What was last logged, for each direction and channel.
  std::map<std::pair<std::string_view, ChannelId>, std::string> logged_causes_;
  Timer cause_timer_;
  Timer link_timer_;
  Timer file_timer_;
  uint64_t lasting_file_bytes_ = 0;
  std::unique_ptr<node::Membership> membership_;
  store::DiskPtr lone_disk_;
  std::unique_ptr<custody::Custody> lone_custody_;
  Stores stores_;
  std::unique_ptr<Group> group_;
  std::unique_ptr<Transport> transport_;
  bool displaced_ = false;  ///< The transport outlives this by a turn of the loop, with no sessions.
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
