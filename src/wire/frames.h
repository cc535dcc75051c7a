#pragma once

#include <optional>
#include <variant>

#include "coding/symbols.h"
#include "crypto/identity.h"
#include "wire/limits.h"
#include "wire/link.h"

// What neighbours say to each other. Parsing checks the form and the limits, and needs no state or key.

namespace relaymesh::wire {

/// The first bytes of the hash of a signed plan.
enum class PlanId : uint64_t {};

using Route = std::vector<NodeId>;

/// Symbols go from one vertex of a plan to a later one.
struct Edge {
  uint8_t from = 0;
  uint8_t to = 0;
  uint8_t symbols = 0;
  /// From the soonest that a generation can cross this edge to the deadline at its far end.
  uint16_t wait_ms = 0;
};

/// A plan as relays see it. The first vertex is the sender and the last is where the symbols end. A relay
/// that several stripes cross is several vertices.
struct Plan {
  std::array<uint8_t, 16> nonce{};
  /// Tells the receiver, and no one else, which handshake seals the generations.
  crypto::ShortMac epoch_tag{};
  uint64_t expires_unix_s = 0;
  uint32_t reserved_kbps = 0;
  uint8_t source_symbols = 0;
  bool recoded = false;
  std::vector<NodeId> vertices;
  std::vector<Edge> edges;
};

inline Duration idle_time_of(const Plan& plan) {
  return plan.edges.size() + 1 == plan.vertices.size() ? kSingleRouteIdleTime : kPlanIdleTime;
}

/// A MAC from a plan's sender to one of its nodes, which spares that node the check of the signature. It covers the
/// signature, so a node passes on only what the next can still accept if its own voucher has been spoilt.
using Voucher = std::array<uint8_t, 4>;

struct SignedPlan {
  Plan plan;
  crypto::Signature signature{};
  std::vector<Voucher> vouchers;  ///< For every vertex but the first, or for none.
};

/// Asks a neighbour to send a plan again.
struct PlanWanted {
  PlanId plan{};
};

/// The part of a symbols frame that the sender fixes, and that every tag binds.
struct GenerationHeader {
  uint64_t number = 0;
  coding::Geometry geometry;
  /// Lengthens the plan's waits, by a quarter for each unit, or 80 ms if that is less.
  uint8_t patience = 0;
  bool resent = false;
  /// When it was sent, counted from the plan's own sending. Zero on stripes, which have no deadlines to keep.
  uint32_t sent_ms = 0;

  bool operator==(const GenerationHeader&) const = default;
};

inline Duration stretch(Duration wait, uint8_t patience) {
  return std::min(wait + std::min<Duration>(wait / 4, 80ms) * patience, kMaxWait);
}

/// Hints that any hop may raise, and that pass downstream. They prompt a trace, a slower pace or stripes, and no more.
enum Mark : uint8_t {
  kMarkShort = 1,      ///< A mixer lacked some of its input.
  kMarkCongested = 2,  ///< The symbols waited in a queue.
  kMarkMore = 4,       ///< They left before all their inputs were in, so a top-up may follow on this edge.
};

/// What one edge carries of one generation, or a top-up to that.
struct SymbolsFrame {
  uint8_t marks = 0;
  PlanId plan{};
  uint16_t edge = 0;
  GenerationHeader generation;
  coding::Symbols symbols;
};

/// Names one control message among all that its origin ever sends.
struct Stamp {
  uint32_t boot = 0;
  uint64_t count = 0;

  auto operator<=>(const Stamp&) const = default;
};

/// A control message on its way along a route, which starts at its origin.
struct Envelope {
  /// The body is a TraceQuery that every hop answers. Otherwise it is a Message for the last node.
  bool trace = false;
  Route route;
  Stamp stamp;
  /// One for each node still to come, in order, so the first is for the node that receives this.
  std::vector<crypto::ShortMac> macs;
  Bytes body;
};

/// Goes back along a trace's route. Each hop wraps what it got in a Layer of its own.
struct TraceReply {
  NodeId origin{};
  Stamp stamp;
  Bytes layers;
};

using ParsedFrame = std::variant<SignedPlan, PlanWanted, SymbolsFrame, Envelope, TraceReply>;

/// Nothing if it is malformed. Symbols share the frame's bytes.
std::optional<ParsedFrame> parse_frame(const Buffer& frame);

Frame encode(const SignedPlan& plan);
Frame encode(const PlanWanted& wanted);
Frame encode(const SymbolsFrame& frame);
Frame encode(const Envelope& envelope);
Frame encode(const TraceReply& reply);

/// A frame as it arrives.
Buffer join(const Frame& frame);

/// What can be told of a frame from its head alone.
struct SymbolsSummary {
  PlanId plan{};
  uint16_t edge = 0;
  GenerationHeader generation;
  uint32_t count = 0;
};
/// Nothing for any other kind of frame.
std::optional<SymbolsSummary> summarise(ByteView head);
bool is_plan(ByteView head);

/// Raises a mark in an encoded symbols frame.
void add_mark(Frame& symbols, Mark mark);

// The bytes that signatures, tags and MACs cover.
inline constexpr std::string_view kPlanPurpose = "relaymesh plan 1";
Bytes signed_bytes(const Plan& plan);
Bytes vouched_bytes(const crypto::Digest& plan_hash, const crypto::Signature& signature);
Bytes tagged_bytes(const GenerationHeader& header);
/// For `macs[hop]`. It covers the later MACs, or a relay could spoil one and have an honest link further on blamed.
Bytes authenticated_bytes(const Envelope& envelope, size_t hop);

crypto::Digest hash_of(const Plan& plan);
PlanId id_of(const crypto::Digest& plan_hash);

/// For each vertex, the later ones that it can reach, in ascending order. An edge carries the tag of its far
/// end, then those of that vertex's list.
std::vector<std::vector<uint16_t>> reachable_vertices(const Plan& plan);

}  // namespace relaymesh::wire
