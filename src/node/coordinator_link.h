#pragma once

#include "node/membership.h"
#include "node/messages.h"
#include "protocol/endpoint.h"

namespace relaymesh::node {

/// All that a gateway does with the coordinator, besides following the map. It hands advice to the endpoint, from
/// disk at first, reports the gateway's status, and keeps and posts its ledger. It is the only caller of
/// `Endpoint::advise` and `Endpoint::take_usage`. Without a coordinator, it still keeps the ledger.
class CoordinatorLink {
 public:
  /// Call it after giving `membership` the listener that calls `Endpoint::set_map`. The arguments outlive the result.
  static std::unique_ptr<CoordinatorLink> create(io::EventLoop& loop, Membership& membership,
                                                 protocol::Endpoint& endpoint,
                                                 std::function<std::vector<Backlog>()> backlogs);
  /// Writes the last counts to the ledger.
  virtual ~CoordinatorLink() = default;

  virtual void write_metrics(io::Metrics& metrics) const = 0;
};

}  // namespace relaymesh::node
