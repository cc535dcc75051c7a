#pragma once

#include <map>
#include <optional>
#include <variant>

#include "coding/symbols.h"
#include "crypto/identity.h"
#include "wire/limits.h"
#include "wire/link.h"

// What neighbours say to each other. Parsing checks the form and the limits, and needs no state or key.
// A field named `extensions` holds those of base/extensions.h as they came, so that they pass through a node that does
// not know them, still under their signature, tags or MACs.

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

/// A reading of one node's clock. Only readings of one node are ever compared, so no clocks need agree.
struct Moment {
  uint32_t boot = 0;    ///< Drawn at random when the process starts, and when its clock steps.
  uint32_t unix_s = 0;  ///< Never falls within a boot.

  auto operator<=>(const Moment&) const = default;
};

/// A plan as relays see it. The first vertex is the sender and the last is where the symbols end. A relay
/// that several stripes cross is several vertices.
struct Plan {
  std::array<uint8_t, 16> nonce{};
  /// Tells the receiver, and no one else, which handshake seals the generations.
  crypto::ShortMac epoch_tag{};
  Moment issued;
  std::chrono::seconds lifetime = kPlanLifetime;
  /// The session's terms as the operator signed them. A plan of one route may have none.
  Bytes session_entry;
  uint8_t source_symbols = 0;
  bool recoded = false;
  std::vector<NodeId> vertices;
  std::vector<Edge> edges;
  Bytes extensions;
};

inline bool is_single_route(const Plan& plan) { return plan.edges.size() + 1 == plan.vertices.size(); }
inline Duration idle_time_of(const Plan& plan) { return is_single_route(plan) ? kSingleRouteIdleTime : kPlanIdleTime; }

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
  Bytes extensions;

  bool operator==(const GenerationHeader&) const = default;
};

inline Duration stretch(Duration wait, uint8_t patience) {
  return std::min(wait + std::min<Duration>(wait / 4, 80ms) * patience, kMaxWait);
}

/// Hints that any hop may raise, and that pass downstream. They prompt a trace, a slower pace or stripes, and no more.
/// Marks that a node does not know pass through it.
enum Mark : uint8_t {
  kMarkShort = 1,      ///< A mixer lacked some of its input.
  kMarkCongested = 2,  ///< The symbols waited in a queue.
  kMarkMore = 4,       ///< They left before all their inputs were in, so a top-up may follow on this edge.
  // 0.3.3 may raise 8, which nothing here heeds.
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
  Moment sent;
  uint64_t count = 0;

  auto operator<=>(const Stamp&) const = default;
};

/// What an envelope's body is. A relay passes on any cargo, known or not.
enum class Cargo : uint8_t {
  kMessage = 0,  ///< A Message, from one gateway to another.
  kTrace = 1,    ///< A TraceQuery, which every hop answers.
  kWatch = 2,    ///< A Watch, from a gateway to any node.
  kNews = 3,     ///< A node's SignedLinkState, to a gateway that watches it.
};

/// A control message on its way along a route, which starts at its origin.
struct Envelope {
  Cargo cargo = Cargo::kMessage;
  Route route;
  Stamp stamp;
  /// One for each node still to come, in order, so the first is for the node that receives this.
  std::vector<crypto::ShortMac> macs;
  Bytes body;
  Bytes extensions;
};

/// Goes back along a trace's route. Each hop wraps what it got in a Layer of its own.
struct TraceReply {
  NodeId origin{};
  Stamp stamp;
  Bytes layers;
};

/// A member of a bank tells a relay which peers it serves now, and under which term each. It replaces the last.
struct Claims {
  Member member = 0;
  std::map<NodeId, uint64_t> terms;
};

using ParsedFrame = std::variant<SignedPlan, PlanWanted, SymbolsFrame, Envelope, TraceReply, Claims>;

/// A later version's frame, which is skipped.
bool is_of_unknown_kind(ByteView frame);
/// Nothing if it is malformed or of an unknown kind. Symbols share the frame's bytes.
std::optional<ParsedFrame> parse_frame(const Buffer& frame);

Frame encode(const SignedPlan& plan);
Frame encode(const PlanWanted& wanted);
Frame encode(const SymbolsFrame& frame);
Frame encode(const Envelope& envelope);
Frame encode(const TraceReply& reply);
Frame encode(const Claims& claims);

/// An envelope's extension: the member of a bank that a trace or a watch is from, or that news is for.
Bytes member_extension(Member member);
Member member_of(const Envelope& envelope);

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
bool is_symbols(ByteView head);

/// Raises a mark in an encoded symbols frame.
void add_mark(Frame& symbols, Mark mark);

// The bytes that signatures, tags and MACs cover.
inline constexpr std::string_view kPlanPurpose = "relaymesh plan 2";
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
