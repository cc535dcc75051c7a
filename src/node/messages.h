#pragma once

#include "base/result.h"
#include "ledger/page.h"
#include "network/map.h"
#include "node/status.h"

// What gateways and the coordinator send each other. docs/operators/coordinator.md gives the formats.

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

enum class ReportKind : uint8_t { kStatus, kLedgerPage, kAccusation };

/// An encoded status, ledger page or accusation, as its node signed it. The body points into the bytes that were
/// opened.
struct Report {
  NodeId bank{};
  crypto::PublicKey signer{};
  ByteView body;
};

Bytes sign_report(ReportKind kind, ByteView body, NodeId bank, const crypto::Identity& key);
/// Checks the signature. Whether the signer speaks for the bank is the caller's question.
Result<Report> open_report(ReportKind kind, ByteView bytes);

}  // namespace relaymesh::node
