#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/time.h"
#include "planner/plan.h"
#include "protocol/link_ends.h"

// What a gateway's transport says of itself. Counts are totals since its start.

namespace relaymesh::protocol {

/// `forked` is not here, since only the custody of batches can tell.
enum class SessionState : uint8_t { kProtected, kDegraded, kInfeasible, kPeerDown };

/// What becomes of a batch that is offered now.
enum class Intake : uint8_t {
  kOpen,
  kWaiting,   ///< For a routine check, or for a doubt that has only just arisen. Either soon ends.
  kChecking,  ///< The cut is in doubt, and may stay so.
  kRefusing,  ///< The session is infeasible.
};

/// What keeps a session from sending the bytes that wait, faster than it does.
enum class Hold : uint8_t {
  kNone,
  kPeer,      ///< The other gateway does not answer, or no handshake is confirmed yet.
  kCut,       ///< The cut condition fails, or seems to, or is being checked.
  kReceiver,  ///< The other gateway has not stored what it was sent: its disk is slow, or its inbox is full.
  kPace,      ///< It sends as fast as its plan's links allow, or as their congestion marks do.
  kWindow,    ///< Its answers come late, so it keeps less in the mesh.
  kGateway,   ///< The gateway's sessions take turns, for want of room in the mesh or in memory.
};
inline constexpr std::array<std::string_view, 7> kHoldNames{"none", "peer",   "cut",    "receiver",
                                                            "pace", "window", "gateway"};
constexpr std::string_view name(Hold hold) { return kHoldNames[static_cast<size_t>(hold)]; }

/// Bytes on all links, or their price, by what they were for.
struct BillParts {
  double payload = 0;   ///< One copy of the stream, on the plan's average route.
  double surplus = 0;   ///< The rest of the symbols that the cut condition needs, and top-ups.
  double rounding = 0;  ///< Sealing and padding.
  double tags = 0;      ///< Coefficients and tags.
  double framing = 0;
  double control = 0;  ///< Plans, handshakes, acknowledgements, probes and traces.
  double resends = 0;

  [[nodiscard]] double total() const { return payload + surplus + rounding + tags + framing + control + resends; }
};

/// Streams that one end could not go on with.
struct Aborts {
  uint64_t count = 0;
  std::string last_cause;  ///< Printable ASCII.
};

/// By how much a peer's clock is ahead of this one, or zero if a message's time on its way could explain it.
inline std::chrono::seconds clock_lead(WallTime peer, WallTime own) {
  const auto lead = std::chrono::round<std::chrono::seconds>(peer - own);
  return std::chrono::abs(lead) < 1min ? 0s : lead;
}

struct SessionReport {
  NodeId to{};
  SessionState state = SessionState::kProtected;
  bool connected = false;        ///< A handshake is confirmed.
  bool advised = false;          ///< It holds certified advice for this map.
  bool standing_by = false;      ///< Only the single path carries data.
  bool checking_routes = false;  ///< Its intake is `kChecking`.
  Duration lag{};                ///< By how much the mesh answers later than z relays can make it.
  Hold held_by = Hold::kNone;
  /// Why it is infeasible or degraded. If `cut_has_failed`, these are the failed relays to restore, and `cut_links`
  /// are failed links that no one relay explains. Otherwise the map is too thin, and these relays limit it.
  std::vector<NodeId> cut;
  std::vector<LinkEnds> cut_links;
  bool cut_has_failed = false;
  planner::Plan plan;  ///< For full-size generations. No links when there is none.
  double reserved_mbps = 0;
  double optimum_per_gb = 0;
  uint64_t plan_changes = 0;
  uint64_t answered_traces = 0;  ///< By the peer itself, which so shows that it runs though the session is idle.
  uint64_t doubts = 0;           ///< How often the cut has come into doubt, however briefly.
  Duration time_in_doubt{};      ///< Or infeasible for failures.
  uint64_t stream_bytes = 0;
  uint64_t delivered_bytes = 0;  ///< Of the stream, that the peer has stored.
  uint64_t in_flight_bytes = 0;
  uint64_t generations = 0;
  uint64_t recoded_generations = 0;
  uint64_t resent_generations = 0;
  Duration round_trip{};
  BillParts bytes;
  BillParts dollars;
  Aborts aborts;
  std::chrono::seconds peer_clock_ahead{};
  WallTime peer_started;  ///< By its own clock. Zero before a handshake, and for a group.
};

struct InboundReport {
  NodeId from{};
  bool connected = false;
  uint64_t generations = 0;
  uint64_t undecodable = 0;
  Aborts aborts;
  std::optional<Instant> peer_heard;  ///< Shows that it runs, though the session is idle.
  std::chrono::seconds peer_clock_ahead{};
  WallTime peer_started;  ///< By its own clock. Zero before a handshake, and for a group.
};

enum class LinkFault : uint8_t {
  kDown,     ///< The sending end has no connection.
  kSilent,   ///< No answer came back across it.
  kLost,     ///< Its ends disagree on how many symbols crossed.
  kCorrupt,  ///< A tag failed, or the MAC of an answer.
  kSlow,     ///< Late but valid. Never an accusation.
};

struct LinkEvidence {
  NodeId from{};
  NodeId to{};
  LinkFault fault = LinkFault::kDown;
  Duration age{};
};

/// A relay that more than z of its neighbours implicate.
struct Suspect {
  NodeId relay{};
  std::vector<LinkEvidence> evidence;
};

struct HealthReport {
  std::vector<LinkEvidence> failing_links;
  std::vector<Suspect> suspects;
};

/// Bytes that this gateway caused one node to send to a neighbour.
struct LinkUsage {
  NodeId from{};
  NodeId to{};
  uint64_t bytes = 0;
  uint64_t rejected_bytes = 0;  ///< The part that was planned while the link was known to fail.
  NodeId peer{};                ///< At the other end of the session that they were for.
  uint64_t ip_bytes = 0;        ///< The same frames by `wire::ip_bytes`.
};

}  // namespace relaymesh::protocol
