#pragma once

#include <set>

#include "coordinator/adviser.h"
#include "coordinator/status_board.h"
#include "io/metrics.h"

// The operator's view of the mesh at one moment, which the dashboard and the metrics both show.

namespace relaymesh::coordinator {

/// The session states, and two that only the coordinator sees. The worst is last.
enum class Standing : uint8_t { kProtected, kUnknown, kDegraded, kPeerDown, kStalled, kInfeasible, kForked };
inline constexpr std::array<std::string_view, 7> kStandingNames = {"protected", "unknown",    "degraded", "peer_down",
                                                                   "stalled",   "infeasible", "forked"};

/// Whether the close will finish.
enum class Outlook : uint8_t { kOnCourse, kUnknown, kLate, kBlocked };
inline constexpr std::array<std::string_view, 4> kOutlookNames = {"on_course", "unknown", "late", "blocked"};

/// Recent traffic, and its price three ways.
struct Costs {
  double gb = 0;
  double billed = 0;
  double optimum = 0;
  double three_copies = 0;
};

struct SessionView {
  const network::Session* session = nullptr;
  const WatchedSession* watched = nullptr;    ///< Null if its gateway is silent.
  const planner::Verdict* verdict = nullptr;  ///< Null until the stripes are ready.
  double three_copies_per_gb = 0;             ///< Zero until the allocation is final.
  Standing standing = Standing::kUnknown;
  /// It refuses batches, or holds some that cannot move.
  bool blocked = false;
  double seconds_to_drain = 0;
};

struct Accusation {
  std::set<NodeId> banks;
  std::map<std::tuple<NodeId, NodeId, protocol::LinkFault>, Duration> evidence;  ///< With its least age.
};

/// Points into what it was made from.
struct Overview {
  const network::Map& map;
  const Tier* tier = nullptr;
  std::vector<NodeId> banks;  ///< Those that are enrolled.
  std::vector<NodeId> silent_banks;
  std::vector<NodeId> banks_on_older_maps;
  size_t advised_banks = 0;

  std::vector<SessionView> sessions;  ///< In the map's order.
  std::array<size_t, kStandingNames.size()> sessions_by_standing{};
  size_t blocked_sessions = 0;
  size_t slowed_sessions = 0;

  Outlook outlook = Outlook::kOnCourse;
  double pending_batches = 0;
  double pending_bytes = 0;
  double bytes_per_second = 0;
  double seconds_to_drain = 0;  ///< Of the slowest session that is not blocked.
  std::optional<double> seconds_to_deadline;
  Costs costs;

  std::map<NodeId, Accusation> suspects;
  std::set<std::pair<NodeId, NodeId>> failing_links;
};

Overview survey(const network::Map& map, const Tier* tier, const StatusBoard& board, Instant now,
                std::optional<Duration> to_deadline);

void write_metrics(io::Metrics& metrics, const Overview& overview);

}  // namespace relaymesh::coordinator
