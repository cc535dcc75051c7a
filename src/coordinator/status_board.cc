#include "coordinator/status_board.h"

#include <cmath>

namespace relaymesh::coordinator {
namespace {

constexpr double kRateMemorySeconds = 4;
constexpr double kCostMemorySeconds = 600;

/// A total that has gone down has started again.
template <typename T>
double growth(T before, T after) {
  return static_cast<double>(after >= before ? after - before : after);
}

WatchedSession first_sight(node::SessionStatus status, Instant now) {
  const double gb = static_cast<double>(status.stream_bytes) / 1e9;
  const double dollars = status.dollars;
  return {.status = std::move(status), .last_progress = now, .recent_gb = gb, .recent_dollars = dollars};
}

WatchedSession follow(const WatchedSession& before, node::SessionStatus status, Instant now, double seconds) {
  const double sent = growth(before.status.stream_bytes, status.stream_bytes);
  // A large batch moves long before it is acknowledged, and a compressed one moves fewer bytes than it has.
  const double moved =
      std::max(sent, growth(before.status.backlog.acknowledged_bytes, status.backlog.acknowledged_bytes));
  const double rate_kept = std::exp(-seconds / kRateMemorySeconds);
  const double cost_kept = std::exp(-seconds / kCostMemorySeconds);
  const bool progressed = moved > 0 || before.status.backlog.pending_batches == 0 ||
                          status.backlog.pending_batches < before.status.backlog.pending_batches;
  const double dollars = growth(before.status.dollars, status.dollars);
  return {.status = std::move(status),
          .bytes_per_second = before.bytes_per_second * rate_kept + moved / seconds * (1 - rate_kept),
          .last_progress = progressed ? now : before.last_progress,
          .recent_gb = before.recent_gb * cost_kept + sent / 1e9,
          .recent_dollars = before.recent_dollars * cost_kept + dollars};
}

}  // namespace

void StatusBoard::take(NodeId bank, node::GatewayStatus status, Instant now) {
  WatchedGateway& gateway = gateways_[bank];
  const double seconds = to_seconds(std::max<Duration>(now - gateway.heard, 1ms));
  std::map<NodeId, WatchedSession> sessions;
  for (node::SessionStatus& session : status.sessions) {
    const NodeId to = session.backlog.to;
    const auto before = gateway.sessions.find(to);
    sessions[to] = before == gateway.sessions.end() ? first_sight(std::move(session), now)
                                                    : follow(before->second, std::move(session), now, seconds);
  }
  gateway = {now, status.map_version, status.advice_tag, std::move(status.health), std::move(sessions)};
}

const WatchedGateway* StatusBoard::gateway(NodeId bank, Instant now) const {
  const auto found = gateways_.find(bank);
  return found != gateways_.end() && now - found->second.heard < kSilentAfter ? &found->second : nullptr;
}

}  // namespace relaymesh::coordinator
