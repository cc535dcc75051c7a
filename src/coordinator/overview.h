#pragma once

#include "coordinator/adviser.h"
#include "coordinator/mesh_health.h"
#include "planner/slack.h"

// The operator's view of the mesh at one moment, which the dashboard and the metrics both show.

namespace relaymesh::coordinator {

/// The session states, and four that only the coordinator sees. The worst is last.
enum class SessionCondition : uint8_t {
  kProtected,
  kUnknown,
  kDegraded,
  kPeerDown,
  kStalled,
  kInfeasible,
  kForked,
  kRevoked,  ///< One of its banks is.
  kRemoved,  ///< It has left the map with batches that have no receipt.
};
inline constexpr std::array<std::string_view, 9> kConditionNames = {
    "protected", "unknown", "degraded", "peer_down", "stalled", "infeasible", "forked", "revoked", "removed"};

/// Whether the close will finish.
enum class Outlook : uint8_t { kOnCourse, kUnknown, kLate, kBlocked, kMissed };
inline constexpr std::array<std::string_view, 5> kOutlookNames = {"on_course", "unknown", "late", "blocked", "missed"};

struct SessionView {
  NodeId from{};
  NodeId to{};
  const network::Session* session = nullptr;  ///< Null if it has left the map.
  const planner::Verdict* verdict = nullptr;  ///< Null until the stripes are ready.
  Prices prices;
  /// The sender's last word, if it has had one. That is out of date unless `is_current`.
  const WatchedSession* watched = nullptr;
  bool is_current = false;
  /// The receiver, unless it is silent, and its word on this session.
  const WatchedNode* receiver = nullptr;
  const node::InboxStatus* inbox = nullptr;

  SessionCondition condition = SessionCondition::kUnknown;
  /// It refuses batches, or holds some that cannot move.
  bool blocked = false;
  /// It holds a batch from before the last deadline.
  bool overdue = false;
  /// It holds one that may be, since a gateway that restarts or takes over cannot date its backlog.
  bool undated = false;
  /// It has a backlog that is not blocked, and is not seen to move either.
  bool unproven = false;
  /// Its receiver is down, so what it is given next will wait.
  bool lacks_receiver = false;
  /// Zero unless its backlog moves.
  double seconds_to_drain = 0;

  [[nodiscard]] node::Backlog backlog() const {
    return watched != nullptr ? watched->status().backlog : node::Backlog();
  }
  [[nodiscard]] double bytes_per_second() const { return is_current ? watched->bytes_per_second() : 0; }
};

/// Points into what it was made from.
struct Overview {
  const network::Map& map;
  const StatusBoard& board;
  Instant now;
  const Tier* tier = nullptr;
  MeshHealth health;
  /// Null until it is counted for this map. It follows `health` by a few seconds.
  const planner::Slack* slack = nullptr;
  std::vector<NodeId> banks;  ///< Those that have not left.
  std::vector<NodeId> silent_banks;
  /// Relays too. A map of the same version that is not this one counts as older.
  std::vector<NodeId> on_older_maps;
  size_t enrolled_banks = 0;
  size_t advised_banks = 0;

  /// Those of the map in its order, then those that have left it.
  std::vector<SessionView> sessions;
  std::array<size_t, kConditionNames.size()> sessions_by_condition{};
  size_t blocked_sessions = 0;
  size_t overdue_sessions = 0;
  size_t slowed_sessions = 0;
  size_t undated_sessions = 0;
  size_t unproven_sessions = 0;
  /// The receivers that some session lacks.
  std::set<NodeId> absent_banks;

  Outlook outlook = Outlook::kOnCourse;
  /// These two include what silent gateways last reported.
  double pending_batches = 0;
  double pending_bytes = 0;
  double uncollected_batches = 0;
  double bytes_per_second = 0;
  double seconds_to_drain = 0;  ///< Of the slowest backlog that moves.
  std::optional<double> seconds_to_deadline;
  Costs costs;
  /// The costs lack a silent bank's or member's, or those from before the coordinator started.
  bool costs_are_partial = false;

  /// They may hold any backlog.
  [[nodiscard]] size_t unreported_sessions() const {
    return sessions_by_condition[static_cast<size_t>(SessionCondition::kUnknown)];
  }
};

/// Of the session between these banks. `tier` may be null.
Prices prices_of(const network::Map& map, const Tier* tier, NodeId from, NodeId to);

/// The deadline comes round every 24 hours.
Overview survey(const network::Map& map, const Tier* tier, const StatusBoard& board, Instant now,
                std::optional<Duration> to_deadline);

}  // namespace relaymesh::coordinator
