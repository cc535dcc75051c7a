#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "planner/plan.h"

// What a gateway's transport says of itself. Counts are totals since its start.

namespace relaymesh::protocol {

/// `forked` is not here, since only the custody of batches can tell.
enum class SessionState : uint8_t { kProtected, kDegraded, kInfeasible, kPeerDown };

/// Bytes on all links, or their price, by what they were for.
struct BillParts {
  double payload = 0;   ///< One copy of the stream, on the plan's average route.
  double surplus = 0;   ///< The rest of the symbols that the cut condition needs.
  double rounding = 0;  ///< The spare symbol, and padding.
  double tags = 0;      ///< Coefficients and tags.
  double framing = 0;
  double control = 0;  ///< Plans, handshakes, acknowledgements, probes and traces.
  double resends = 0;

  [[nodiscard]] double total() const { return payload + surplus + rounding + tags + framing + control + resends; }
};

struct SessionReport {
  NodeId to{};
  SessionState state = SessionState::kProtected;
  bool connected = false;    ///< A handshake is confirmed.
  bool advised = false;      ///< It holds certified advice for this map.
  bool standing_by = false;  ///< Only the single path carries data.
  std::vector<NodeId> cut;   ///< The relays that limit it, when infeasible or degraded.
  planner::Plan plan;        ///< For full-size generations. No links when there is none.
  double reserved_mbps = 0;
  double optimum_per_gb = 0;
  uint64_t plan_changes = 0;
  uint64_t stream_bytes = 0;
  uint64_t in_flight_bytes = 0;
  uint64_t generations = 0;
  uint64_t recoded_generations = 0;
  uint64_t resent_generations = 0;
  Duration round_trip{};
  BillParts bytes;
  BillParts dollars;
};

struct InboundReport {
  NodeId from{};
  bool connected = false;
  uint64_t generations = 0;
  uint64_t undecodable = 0;
};

enum class LinkFault : uint8_t {
  kDown,     ///< The sending end has no connection.
  kSilent,   ///< No answer came back across it.
  kLost,     ///< Its ends disagree on how many symbols crossed.
  kCorrupt,  ///< A tag failed.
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

/// Bytes that this gateway caused one node to send to a neighbour, from its own plans and messages.
struct LinkUsage {
  NodeId from{};
  NodeId to{};
  uint64_t bytes = 0;
  uint64_t rejected_bytes = 0;  ///< The part that was planned while the link was known to fail.
};

}  // namespace relaymesh::protocol
