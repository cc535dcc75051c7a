#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "base/result.h"
#include "network/map.h"
#include "node/days.h"
#include "protocol/reports.h"

// What gateways and the coordinator send each other. docs/coordinator.md gives the formats.

namespace relaymesh::node {

inline constexpr size_t kMaxMessageBytes = 16 * 1024 * 1024;

/// The coordinator's advice for one bank.
struct AdviceMessage {
  crypto::Digest planning_digest{};  ///< Of the map that it is for.
  std::vector<planner::Advice> advice;
};

Bytes encode(const AdviceMessage& message);
Result<AdviceMessage> decode_advice_message(ByteView bytes);
/// Names an encoded AdviceMessage, in a long poll and in a status.
uint64_t advice_tag(ByteView bytes);

/// What the custody of batches knows of one outgoing session.
struct Backlog {
  NodeId to{};
  uint64_t pending_batches = 0;  ///< Accepted, with no receipt yet.
  uint64_t pending_bytes = 0;
  uint64_t acknowledged_bytes = 0;  ///< Since the gateway started.
  bool forked = false;
};

struct SessionStatus {
  Backlog backlog;
  protocol::SessionState state = protocol::SessionState::kProtected;
  bool standing_by = false;
  std::vector<NodeId> cut;
  planner::Plan plan;
  /// These three are totals since the gateway started.
  uint64_t stream_bytes = 0;
  uint64_t resent_generations = 0;
  double dollars = 0;
};

struct GatewayStatus {
  uint64_t map_version = 0;
  uint64_t advice_tag = 0;  ///< Of the last advice that it has gone through.
  std::vector<SessionStatus> sessions;
  protocol::HealthReport health;
};

Bytes encode(const GatewayStatus& status);
/// Refuses a status that names a node outside the network.
Result<GatewayStatus> decode_status(ByteView bytes, const network::Network& network);

/// A link on the terms that the map gave when the bytes were sent.
struct BilledLink {
  NodeId from{};
  NodeId to{};
  double price_per_gb = 0;
  std::string carrier;

  auto operator<=>(const BilledLink&) const = default;
};

struct ByteCounts {
  uint64_t bytes = 0;
  uint64_t rejected_bytes = 0;  ///< A part of `bytes`.
};

/// What one run of one gateway counted on one day. Counts only grow, so of two copies the fuller is the later,
/// and posting a page twice or late changes nothing.
struct LedgerPage {
  Day day;
  uint64_t id = 0;  ///< Random, so that a restarted, wiped or cloned gateway never writes over its earlier counts.
  /// Flat, since a gateway adds lines all day, and each would otherwise pin a page of memory among its buffers.
  boost::container::flat_map<BilledLink, ByteCounts> lines;

  [[nodiscard]] uint64_t total_bytes() const;
};

Bytes encode(const LedgerPage& page);
Result<LedgerPage> decode_ledger_page(ByteView bytes);

enum class ReportKind : uint8_t { kStatus, kLedgerPage };

/// An encoded status or ledger page, as its bank signed it. The body points into the bytes that were opened.
struct Report {
  NodeId bank{};
  crypto::PublicKey signer{};
  ByteView body;
};

Bytes sign_report(ReportKind kind, ByteView body, NodeId bank, const crypto::Identity& key);
/// Checks the signature. Whether the signer speaks for the bank is the caller's question.
Result<Report> open_report(ReportKind kind, ByteView bytes);

}  // namespace relaymesh::node
