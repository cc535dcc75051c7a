#pragma once

#include <functional>
#include <set>

#include "coordinator/watched_session.h"

namespace relaymesh::coordinator {

/// One process: a relay, a lone gateway, or a member of a bank's group.
struct WatchedProcess {
  Instant heard;
  node::NodeStatus status;  ///< Without its sessions.
  std::set<NodeId> receivers;
  /// By receiver, also for the sessions that this run no longer reports.
  std::map<NodeId, SessionTotals> totals;
  /// Its group serves on without it. What it finds failing then says nothing of its bank.
  bool is_cut_off = false;
};

enum class MemberState : uint8_t {
  kUp,
  kUnknown,  ///< It does not report, and no other member says whether it runs.
  kSilent,   ///< It does not report, but answers another member.
  kDown,     ///< Or it reports, and is cut off.
};
inline constexpr std::array<std::string_view, 4> kMemberStateNames{"up", "unknown", "silent", "down"};

struct WatchedNode {
  Instant heard;
  bool is_relay = false;
  std::map<uint32_t, WatchedProcess> members;
  /// What the members that report say together, without the sessions.
  node::NodeStatus status;
  std::map<NodeId, WatchedSession> sessions;  ///< By receiver, from whichever member last reported each.
  /// Since when every report has said that its group leaves some shard unserved.
  std::optional<Instant> unserved_since;
  /// The neighbours that it reached and now does not, with when it first said so.
  std::map<NodeId, Instant> lost;
  struct Failure {
    Instant began;
    Instant reported;  ///< For the last time.
  };
  /// By its ends, the last failure of each link that this bank has reported within `kRemembersFailuresFor`.
  std::map<std::pair<NodeId, NodeId>, Failure> recent_failures;

  /// An old status says nothing of the present.
  [[nodiscard]] bool is_silent(Instant now) const;
  /// It has missed a report, which means nothing unless others miss it too.
  [[nodiscard]] bool is_overdue(Instant now) const;
  [[nodiscard]] MemberState state_of(uint32_t member, Instant now) const;
  /// Whether its group would go on without any one more member.
  [[nodiscard]] bool has_spare(Instant now) const;
  /// Whether its group leaves some shard unserved, and no member that may still run has the session to that bank.
  [[nodiscard]] bool lacks_owner(NodeId to, Instant now) const;
  /// The listed members that do not report.
  [[nodiscard]] std::vector<uint32_t> missing_members(Instant now) const;
  [[nodiscard]] const node::InboxStatus* inbox(NodeId from) const;
};

/// By sender and receiver.
using BacklogAges = std::map<std::pair<NodeId, NodeId>, ChannelAges>;

/// What the nodes last said of themselves.
class StatusBoard {
 public:
  static constexpr Duration kSilentAfter = 10s;
  static constexpr Duration kRelaySilentAfter = 25s;
  /// A gateway drops its evidence as soon as a link passes its tests, even if the link fails every few seconds.
  static constexpr Duration kRemembersFailuresFor = 30s;

  explicit StatusBoard(Instant now, BacklogAges earlier = {}) : started_(now), unreported_(std::move(earlier)) {}

  /// `prices` are those of the bank's session to that receiver.
  void take(NodeId node, bool is_relay, node::NodeStatus status, Instant now,
            const std::function<Prices(NodeId to)>& prices);
  /// A probe of that bank's, which has reported, failed on the link.
  void note_failure(NodeId bank, std::pair<NodeId, NodeId> link, Instant now) {
    nodes_.at(bank).recent_failures[link] = {now, now};
  }
  /// Notes the nodes that have just joined, or come back.
  void on_map_changed(const network::Map& before, const network::Map& after);

  /// Null if it has never reported.
  [[nodiscard]] const WatchedNode* last_heard(NodeId node) const;
  /// Null if it is silent too.
  [[nodiscard]] const WatchedNode* current(NodeId node, Instant now) const;
  /// Whether the node has joined the map, and has not run for long enough that its links can be judged.
  [[nodiscard]] bool is_starting(NodeId node, Instant now) const;
  /// Whether the evidence shows only that a starting relay was not yet there.
  [[nodiscard]] bool excuses(NodeId relay, std::span<const protocol::LinkEvidence> evidence, Instant now) const;
  [[nodiscard]] Instant started() const { return started_; }
  /// What the next run needs to judge that deadline and the later ones.
  [[nodiscard]] BacklogAges ages(Instant last_deadline) const;

 private:
  [[nodiscard]] bool stores_nothing(NodeId from, NodeId to, Instant now) const;
  void note_running(NodeId node, Instant now);

  Instant started_;
  /// An earlier run's, of the sessions that this one has yet to hear of.
  BacklogAges unreported_;
  std::map<NodeId, WatchedNode> nodes_;
  /// With when each was first known to run.
  std::map<NodeId, std::optional<Instant>> newcomers_;
};

}  // namespace relaymesh::coordinator
