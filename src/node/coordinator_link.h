#pragma once

#include "node/membership.h"
#include "protocol/endpoint.h"

namespace relaymesh::node {

/// What the custody of batches knows of one outgoing session.
struct Backlog {
  NodeId to{};
  uint64_t pending_batches = 0;  ///< Accepted, with no receipt yet.
  uint64_t pending_bytes = 0;
  uint64_t acknowledged_bytes = 0;  ///< Since the gateway started.
  bool forked = false;
};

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
