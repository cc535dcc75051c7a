#pragma once

#include "node/messages.h"

namespace relaymesh::coordinator {

/// A session's last status, and how it has been changing.
struct WatchedSession {
  node::SessionStatus status;
  double bytes_per_second = 0;
  /// When it last moved, or had nothing to move.
  Instant last_progress;
  /// Sums that forget the past at the same pace, so their ratio is the recent price.
  double recent_gb = 0;
  double recent_dollars = 0;
};

struct WatchedGateway {
  Instant heard;
  uint64_t map_version = 0;
  uint64_t advice_tag = 0;
  protocol::HealthReport health;
  std::map<NodeId, WatchedSession> sessions;  ///< By receiver.
};

/// What the gateways last said of themselves.
class StatusBoard {
 public:
  static constexpr Duration kSilentAfter = 10s;

  void take(NodeId bank, node::GatewayStatus status, Instant now);
  /// Null if it is silent, since an old status says nothing of the present.
  [[nodiscard]] const WatchedGateway* gateway(NodeId bank, Instant now) const;

 private:
  std::map<NodeId, WatchedGateway> gateways_;
};

}  // namespace relaymesh::coordinator
