#pragma once

#include <deque>

#include "gateway/reporting/reading.h"
#include "gateway/role.h"
#include "gateway/settings.h"
#include "gateway/stores.h"

namespace relaymesh::gateway {

/// How long one session's re-plans took.
struct Replans {
  static constexpr size_t kMaxRecent = 256;

  std::deque<Duration> recent;
  uint64_t count = 0;
  Duration total{};
};

/// What `node::Membership` has, as a value.
struct Charter {
  network::MapPtr map;
  network::Credentials credentials;
  uint64_t keys_version = 0;
};

/// How far some workers are with their start.
struct Readiness {
  bool has_failed_disk = false;
  size_t sessions = 0;
  size_t catching_up = 0;
  Instant calling_since;

  void add(const Readiness& other);
};

struct ApiState;
class Group;

/// The state of a session that has left the map.
inline constexpr std::string_view kRemovedName = "removed";

/// The gateway as one loop sees it: the map, and the batches and sessions of that worker's peers. Used on that loop. A
/// call about a peer is for one that `stores()` serves.
class Gateway final : private protocol::EndpointOwner {
 public:
  /// What only the `Control` knows.
  struct Ties {
    /// Enough of them to know which map is the newest.
    std::function<bool()> has_heard_neighbours;
    std::function<bool()> hears_no_relay;
    /// Zero unless a coordinator has told the time.
    std::function<std::chrono::seconds()> coordinator_clock_ahead;
    std::function<bool()> reaches_no_coordinator;
    /// These four are as in `group::Member` and `group_problems`. A lone gateway has the answers of a sound group.
    std::function<bool()> has_newest_map;
    std::function<bool(group::ShardId)> is_outreached;
    std::function<uint64_t()> common_store_format;
    std::function<std::vector<std::string>()> group_problems;
    Task on_displaced;
  };

  /// The settings outlive it.
  Gateway(io::EventLoop& loop, const Settings& settings, Charter charter, Ties ties)
      : loop_(loop), settings_(settings), charter_(std::move(charter)), ties_(std::move(ties)) {}

  [[nodiscard]] io::EventLoop& loop() const { return loop_; }
  [[nodiscard]] Runtime& runtime() const { return loop_; }
  [[nodiscard]] Duration own_lag() const { return loop_.lag(); }
  [[nodiscard]] NodeId self() const { return charter_.credentials.self; }
  [[nodiscard]] const network::Map& map() const { return *charter_.map; }
  [[nodiscard]] const std::string& name_of(NodeId node) const { return map().network.node(node).name; }
  [[nodiscard]] PeerChannel names_of(const ChannelId& channel) const { return {name_of(channel.peer), channel.name}; }
  [[nodiscard]] const Charter& charter() const { return charter_; }
  [[nodiscard]] const Ties& ties() const { return ties_; }
  [[nodiscard]] const Stores& stores() const { return stores_; }
  [[nodiscard]] custody::Custody& custody(const ChannelId& channel) const { return stores_.of(channel.peer); }
  /// For the control loop. Null for a bank of one gateway.
  [[nodiscard]] Group* group() const { return group_; }
  [[nodiscard]] bool is_lone() const { return settings_.group.member == 0; }
  [[nodiscard]] const Settings& settings() const { return settings_; }
  /// A newer process has taken this gateway's place.
  [[nodiscard]] bool is_displaced() const { return is_displaced_; }

  /// False if the bank may have sessions that this map lacks, as when it came back with an old disk.
  [[nodiscard]] bool knows_all_sessions() const;
  /// It may lack sessions, and can expect to learn of them.
  [[nodiscard]] bool awaits_map() const;
  /// This map lacks the channel, and a later one may have brought it back.
  [[nodiscard]] bool may_have_returned(const ChannelId& channel, custody::Side side) const;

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

  // These are for a worker that is not displaced. A session that has left the map has a blank report.
  [[nodiscard]] protocol::Endpoint& endpoint() const { return *endpoint_; }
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
  Task on_stored = [] {};
  /// As `Endpoint::on_checked`.
  std::function<void(NodeId to)> on_checked = [](NodeId) {};
  /// Runs when it has a new map, before the endpoint does.
  Task on_map = [] {};
  /// This loop's part of the API, while there is one.
  ApiState* api = nullptr;

  // The rest is for the `Control`.

  /// A lone gateway's, for those peers. Null closes it.
  void take_store(std::unique_ptr<custody::Custody> custody, std::function<bool(NodeId)> serves);
  [[nodiscard]] custody::Custody& lone_custody() const { return *lone_custody_; }
  /// A group puts its shards here.
  [[nodiscard]] Stores& stores() { return stores_; }
  void set_group(Group* group) { group_ = group; }
  void watch(custody::Custody& custody);
  void set_lasting_file_bytes(uint64_t bytes);
  void start_endpoint(const EndpointFactory& make, wire::Links& links, const protocol::EndpointOptions& options,
                      std::function<bool()> has_link);
  [[nodiscard]] bool has_endpoint() const { return endpoint_ != nullptr; }
  void start_backlogs();
  void stop_endpoint();
  void set_charter(Charter charter) { charter_ = std::move(charter); }
  /// Gives the charter's to the stores and the endpoint.
  void apply_map();
  /// As in `Endpoint`, if there is one.
  void set_peers(const std::map<NodeId, uint64_t>& terms);
  void displace();
  [[nodiscard]] Readiness readiness() const;
  node::Reading read(node::Reading::Purpose purpose);

 private:
  [[nodiscard]] std::vector<node::Backlog> backlogs() const;
  void log_causes();

  protocol::StreamSource& source_for(NodeId to) override { return custody(to).source_for(to); }
  protocol::StreamSink& sink_for(NodeId from) override { return custody(from).sink_for(from); }
  void on_session_state(NodeId to, protocol::SessionState state) override;
  void on_replanned(NodeId to, Duration took) override;
  void on_displaced() override;

  io::EventLoop& loop_;
  const Settings& settings_;
  Charter charter_;
  Ties ties_;
  std::map<NodeId, Replans> replans_;
  /// When each channel's spool last had no room for a batch, unless one has been taken since.
  std::map<ChannelId, Instant> spool_full_at_;
  /// What was last logged, for each direction and channel.
  std::map<std::pair<std::string_view, ChannelId>, std::string> logged_causes_;
  Timer cause_timer_{loop_, [this] { log_causes(); }};
  Timer stored_timer_{loop_, [this] { on_stored(); }};
  uint64_t lasting_file_bytes_ = 0;
  std::unique_ptr<custody::Custody> lone_custody_;
  Stores stores_;
  Group* group_ = nullptr;
  std::unique_ptr<protocol::Endpoint> endpoint_;
  protocol::Port* port_ = nullptr;
  bool is_displaced_ = false;  ///< The endpoint outlives this for a moment.
};

}  // namespace relaymesh::gateway
